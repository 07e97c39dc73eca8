# An erasure was "done" while a second disk had the rows

**Found by** an independent test of the operator's tools.

**How it showed.** A node restarted before its second disk was mounted. A later erasure was done, and every tile was still on that disk.

**Cause.** The node listed its tiles once, at its start, and took a dangling link for an empty folder.

**Fix.** Before it confirms an erasure, and every 30 s, a node removes the files that it does not know from both folders. While a link dangles it confirms nothing, and `status`, `job why` and `node check` say why. We did not make it unready, since its rows and its vote are sound.

**Test.** `test_no_erasure_is_done_while_a_second_disk_is_missing_or_has_the_rows` in `tests/engine/test_tile_cache.py`.

# An erasure was "done" while a second disk had the rows

**Found by** an independent test of the operator's tools.

**How it showed.** A node restarted before its second disk was mounted. A later erasure was done, and every tile was still on that disk. The same happened with a disk that had turned read-only.

**Cause.** The node listed its tiles once, at its start, and took a dangling link for an empty folder. It also forgot a file that it could neither open nor remove.

**Fix.** Before it confirms an erasure, and every 30 s, a node removes the files that it does not know from both folders. While that fails it confirms nothing. If a link dangles, `status`, `job why` and `node check` say why. We did not make it unready, since its rows and its vote are sound.

**Test.** `test_no_erasure_is_done_while_a_second_disk_is_missing_or_has_the_rows` in `tests/engine/test_tile_cache.py`.

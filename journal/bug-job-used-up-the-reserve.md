# A job used up the reserve of full disks, and status missed such a site

**Found by** an independent, model-run test of the operator's tools, on small real disks.

**How it showed.** Three minutes after a job was submitted, a full site's first erasure and revocation exited with 75. And once any reserve was given up, `status` exited with 0, though no row could be saved.

**Cause.** Only rows left a released reserve alone. The job's blocks and messages took nearly all of it, and SQLite's write-ahead log the rest, at a page for each entry. The probe of status fitted into the freed space.

**Fix.** Blocks, messages and scratch are written only once the reserve is back. The write-ahead log starts over at 512 KiB, not 4 MiB. A node that lacks its reserve, and the room for it, reports a full disk.
A second test showed that taking back the least reserve, 2 MiB, let jobs and rows into the rest of a large one. Both now leave its whole size free. That at first kept an erasure's rewrite out too, as the same test found; rewrites and repairs leave only the least.

**Tests.** `tests/base/test_reserve.py`, the last of `tests/node/test_full_site.py` and of `tests/rows/test_disks.py`, and `test_many_small_entries_fit_in_half_of_the_least_reserve`.

**Limit.** The site log and the ledger must still write, so a site that stays full and busy uses up any reserve in the end.

**Cost.** A node that has given up its reserve stores nothing for jobs. SQLite's checkpoints come eight times as often.

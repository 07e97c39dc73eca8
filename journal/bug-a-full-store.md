# A full store was never pruned

**Found by** an independent test of the operator's tools.

**How it showed.** Once a backup did not fit, every later one failed, even with `--keep-days 0`. The erased rows stayed for good.

**Cause.** Pruning ran only after a new manifest was written.

**Fix.** It also runs before the upload, if the newest backup has all its files. That one stays, as do the files that the new backup can reuse.

**Cost.** The manifests are read twice.

**Test.** `test_a_store_that_is_too_full_for_a_backup_is_still_pruned` in `tests/backup/test_upkeep.py`.

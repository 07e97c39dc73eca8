# A second restore forgot a later backup's erasures

**Found by** an independent test of restores.

**How it showed.** After the newest backup and then an older one were restored, `site resume` passed without an erasure that only the newest had.

**Cause.** What was owed was filed under one loss's time. Another site handed back the first restore's loss, and filing under that cleared the list.

**Fix.** What is owed belongs to the recovery, and only `site resume` clears it; see [one state](one-state-for-a-loss.md).

**Cost.** None.

**Test.** `test_a_second_restore_still_owes_the_erasures_of_a_later_backup` in `tests/backup/test_recovery.py`.

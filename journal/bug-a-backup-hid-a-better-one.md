# The backup of a site that had gone back hid a better one

**Found by** an independent test of the operator's tools.

**How it showed.** Snapshots were put back, and the nightly backup ran. The next restore took that as the newest, and lacked a backed-up load and a revocation.

**Cause.** Only a site that had lost its backup secret was refused.

**Fix.** A site with an open loss makes a backup only if it has all of the store's newest one. If an earlier release made the newest during a loss, a restore asks the operator to choose.

**Cost.** After the restore of an older backup, the nightly one fails until the site has resumed.

**Test.** `test_a_site_that_has_gone_back_hides_no_better_backup` in `tests/backup/test_recovery.py`.

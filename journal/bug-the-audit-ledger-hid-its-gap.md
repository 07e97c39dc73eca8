# The audit ledger hid the gap that a restore leaves

**Found by** an independent test of the operator's tools.

**How it showed.** After a restore, `audit total --job` of a committed job printed 0 bytes, as if nothing had crossed.

**Cause.** The lines since the last backup went with the disks, and nothing said so.

**Fix.** `audit total` and `audit export` add both ends of each gap that their selection may touch. They take those from the site's losses.
A line that the restore writes would have missed wipes, undeclared restores and those of earlier releases, and a second restore would have lost it.

**Cost.** The commands' output can have a fourth direction, `lost`.

**Test.** `test_the_audit_ledger_shows_the_gap_that_a_restore_leaves` in `tests/backup/test_forgotten.py`.

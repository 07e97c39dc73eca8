# One backup by clocks that were behind had all earlier ones pruned

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A backup was made while the site's clocks were behind by more than `--keep-days`. Once they were right, the next backup deleted it and every earlier one, though none was a minute old.

**Cause.** A backup expires with any later one, so that a date in the future cannot keep erased rows for ever. Its name had the wall clocks' time, and nothing showed afterwards that this had been wrong.

**Fix.** While the wall clocks are behind the carried time, that time dates the name, and ages are measured from it.

**Cost.** After clocks that were ahead from the site's first start are set right, names stay ahead for a week. Clocks that stay behind for over a week are [believed](limits-of-recovery.md), as everywhere.

**Test.** `test_a_backup_by_clocks_that_are_behind_makes_no_other_look_old` in `tests/backup/test_federation.py`.

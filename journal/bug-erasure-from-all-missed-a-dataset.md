# An erasure from all datasets missed one that a restore had lost

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A site was restored while its links were down, and `rows erase --all-datasets` succeeded. A dataset that was younger than the backup then came back, its load was replayed, and the next version had the user.

**Cause.** The client took the site's list of datasets to be complete.

**Fix.** It asks for a complete list, which a site with an open loss refuses until it has caught up. The client then still erases from the datasets that are there, and ends with `NotReady`.

**Cost.** The command must be run again at such a site. In the first seconds after a start, it waits until the other sites have checked this one's past, for at most 5 s.

**Test.** `test_an_erasure_from_all_datasets_waits_for_those_that_the_backup_lacks` in `tests/backup/test_forgotten.py`.

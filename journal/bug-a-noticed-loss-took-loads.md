# A site that had noticed its loss took tonight's load

**Found by** an independent test of restores.

**How it showed.** After snapshots were put back, the site acknowledged a new load. The replay of a lost full load then dropped its rows, and running it again changed nothing.

**Cause.** Only `site restore` set the flag that holds loads back.

**Fix.** The flag follows from the open loss; see [one state](one-state-for-a-loss.md). A node that has yet to judge its copied folder takes no rows either.

**Cost.** A wiped site, or one that has dropped a forked dataset, now needs `--replay` for its reloads.

**Test.** `test_a_loss_that_nobody_declared_holds_ordinary_loads_back` in `tests/backup/test_recovery.py`.

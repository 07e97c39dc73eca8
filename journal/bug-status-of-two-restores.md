# After two restores, status named the later backup's time

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A site was restored, and then restored again from an older backup. An admin who repeated every load since the time in `status` got 300 of 400 rows, in a version marked `reloaded`.

**Cause.** Status showed one unsettled loss for each site, the first to be found. One `site resume` settles them all.

**Fix.** It shows the one that reaches furthest back, and beside it each deleted dataset's.

**Test.** The last two of `tests/node/test_status_problems.py`.

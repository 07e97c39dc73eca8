# A plain rollback chose a version that had been rolled back before 0.2.0

**Found by** an independent, model-run test of upgrades.

**How it showed.** Version 2 was rolled back under an earlier release, and version 3 was built on 1. After the upgrade, `version rollback` served version 2 again.

**Cause.** Those releases only moved "latest", and marked nothing.

**Fix.** The one trace is that the latest version's parent is older than the candidate. Two overlapping jobs leave the same trace, so the command refuses and asks for a number. It does so only if the candidate has no `drift`, which later releases record.

**Tests.** `tests/versions/test_old_rollbacks.py`.

# `nightly` gave up after four minutes, with hours to go

**Found by** an independent, model-run test that followed the manual. A home that was down for five
minutes cost the night. While any other site was down, the second scheduler exited with 75. The
documented line never retried a late export.

**Cause.** Only a model with `min_sites` had its submission repeated until the deadline, and a
waiting job was found again only if every site could vouch for its rows.

**Fix.** The job's steps are always repeated until the deadline, and a waiting job stands while a
site is silent. Given `--deadline`, the command also waits for its own site and its export.

**Test.** `tests/jobs/test_nights.py` and `tests/scenarios/test_runbook.py`.

# A dataset that both sides of a cut declared stopped all jobs

**Found by** an independent, model-run test of absent sites. The returning site's declaration won.
It then took the others' version for one of another dataset.

**Cause.** Only the sites whose id gave way remembered that id.

**Fix.** Briefings carry the merged ids.

**Test.** `tests/jobs/test_outages.py`.

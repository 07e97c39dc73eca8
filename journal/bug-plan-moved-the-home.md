# `job plan --without HOME` moved the home

**Found by** an independent, model-run test of absent sites. The job that waited there was refused.

**Cause.** A forecast is a submission, and the home moved before a submission was even sized.

**Fix.** The home moves last, and never for a forecast. Such a plan has no forecast of privacy's
cost.

**Test.** `tests/jobs/test_outages.py`.

# No job could run if the next home lacked the model

**Found by** an independent, model-run test of absent sites. Every submission exited with 2 until
the home returned.

**Cause.** Only a home declares its model.

**Fix.** For a job without a site, a site that lacks the model or its dataset gets them from the
job's other sites.

**Test.** `tests/jobs/test_outages.py`.

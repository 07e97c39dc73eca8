# A window's job waited while one node was down and another's clock was days off

**Found by** an independent, model-run test of the core's fixes.

**Cause.** Two clocks that differ give a site's time only as a wide span, so the sites never agreed on the job's day.

**Fix.** The time that the site last agreed on, carried on by a steady clock, then stands in, as it does for dating batches.

**Test.** `tests/jobs/test_two_faults.py`.

# An ended job kept its model from being deleted during an outage

**Found by** a fault campaign. `model delete` exited with 75 until the absent site had heard of the
job's ending.

**Cause.** Any open job held its model.

**Fix.** Only one that is undecided, or whose version is still being published, does.

**Test.** `tests/jobs/test_outages.py`.

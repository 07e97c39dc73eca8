# An ended job kept its model from being deleted during an outage

**Found by** a fault campaign. `model delete` exited with 75 until the absent site had heard of the
job's ending.

**Cause.** Any open job held its model.

**Fix.** Only one that is undecided, or whose version is still being published, does.

The campaign of scheduled nights then found a second wait. A home that had moved, or had created the
model during the outage, wanted every site's answer to its declaration first. One site's acceptance now
does, since a deletion names the model's id.

**Test.** `tests/jobs/test_outages.py`.

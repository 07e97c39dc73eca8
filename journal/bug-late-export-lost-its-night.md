# A partial night followed the whole one when an export was just late

**Found by** an independent, model-run check of clients' records. The late site's whole job overtook
the partial one. The first scheduler then repeated its request, still without that site, and that
version got the highest number.

**Cause.** The client asked for the absentees once, and repeated the answer after every "submit a
new job".

**Fix.** Each question to the home finds the absentees anew, and the home's log refuses the commit
of a job that would follow a fuller one.

**Test.** `tests/jobs/test_nights.py`.

# Jobs that waited for a dead site kept the one without it queued

**Found by** an independent, model-run check of clients' records. Four jobs were running when the
site died, and held the home's four places until their deadlines.

**Cause.** The limits counted every undecided job.

**Fix.** A job counts only those that also do without the sites that it leaves out.

**Test.** `tests/jobs/test_outages.py`.

# A restored site kept trying a job that it no longer had

**Found by** an independent, model-run check of clients' records. Its log filled with "job tries
again after an unexpected error".

**Cause.** The restore replaced the table, and nothing ended the tasks of the jobs that were open.

**Fix.** The leader cancels the work on a job that has left its table.

**Test.** `tests/jobs/test_outages.py`.

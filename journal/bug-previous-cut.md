# `--keep-previous-cut` kept the wrong job's cut

- **Found by** independent, model-run tests of jobs and of upgrades.
- **It showed** twice. After a job with an earlier `--cutoff` had committed, the next job kept the cut before that one, and so brought a bad batch back.
  And after an upgrade from 0.1.0, it kept the cut of a job that had been refused.
- **Cause.** The site kept the committed cut with the latest time, not the last one. 0.1.0 kept any cut that had been summarised, and that carried over.
- **Fix.** A job's commit makes its cut the previous one whatever its time, and only once. A previous cut that belongs to no committed job
  gives way to the last committed one before it, or else the job is refused.
  A site that was away at a commit could also take the cut before it, as a test of the fix found. It now first waits for the outcome of any job whose version it holds.
- **Test.** `test_the_previous_cut_is_the_last_committed_one_whatever_its_time` in tests/rows/test_dates.py, and the tests of kept cuts in tests/jobs/test_cutoffs.py.
- **Cost.** None.

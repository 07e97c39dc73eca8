# A renewed job lacked a correction that came as it made its cut

**Found by** an independent reading of the code. A test with a gate confirmed it.

**How it showed.** A correction committed after a job had read its label's seal, and before its cut was logged.
`--renew` then kept that job, whose version had the uncorrected rows.

**Cause.** Renewal assumed that a job without a cut would go by the present seal, but the job had already read the old one.

**Fix.** The entry that logs a cut names the seal that it goes by, and is refused unless that still stands. The job then
reads the seal again.

**Test.** `tests/jobs/test_moved_seals.py`. The gap is milliseconds wide, so it was not shown on real nodes.

**Cost.** None.

# A site that was left out kept a version without its account

**Found by** an independent, model-run check of clients' records. The manifest lacked `seconds` and
`wan_bytes` there, and the job never became final. That site also got no new items while such a job
ran.

**Cause.** It copied the version before the account existed, and later only the job's record. The
owner held new items back from every site that had yet to join a job.

**Fix.** Catching up completes the manifests from the jobs' records, and the owner waits only for a
job's own sites.

**Test.** `tests/jobs/test_outages.py`.

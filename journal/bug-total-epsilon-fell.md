# The total epsilon fell when a site was left out

**Found by** an independent, model-run test of absent sites. A version without the site that had
spent most stated less than its parent, as complete.

**Cause.** The total was the largest among the job's own sites.

**Fix.** A job without a site also takes the totals that earlier versions on the ledger stated. It
is incomplete if the absent site's last job has no version, since nobody else knows what it spent
there.

**Test.** `tests/jobs/test_outages.py`.

# A rerun replaced a whole night by one without a site

**Found by** an independent, model-run test of absent sites. The night had committed with all sites.
One went down, and `nightly` ran again. It exited with 0, and readers lost that site's rows.

**Cause.** The renewal could not ask the absent site whether its rows had changed. The client took
that for a night that the site held up, and its `-partial` series never looked at the committed job.

**Fix.** A night's committed job stands unless a site that answers has other rows. No job with that
seal may lack one of its sites. See [who decides a night](who-decides-a-night.md).

**Test.** `tests/jobs/test_nights.py`.

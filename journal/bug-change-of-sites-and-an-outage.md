# After a change of sites, no job could run without a site

**Found by** an independent, model-run test of machines and links. A site consented to adding
another, and went down. Once the change was made, every job without it exited with 75.

**Cause.** A change has each site catch up with all the others, and a home took no job until it had.

**Fix.** For a job without a site, the others' word will do, if this site has no loss and the sites
that it has heard meet every majority of the earlier members. Two of three old members that miss the
addition of two more could still be numbering jobs by themselves, so that case waits.

**Test.** `tests/jobs/test_outages.py`.

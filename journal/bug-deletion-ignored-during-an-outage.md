# A restarted site ignored a deletion while another was away

**Found by** an independent, model-run test of absent sites. It served the deleted model, and
blocked the jobs of the next.

**Cause.** It waited to hear from most of the *other* sites, which is both of two.

**Fix.** A site with no sign of a loss counts itself. A restored one still does not.

**Test.** `tests/jobs/test_outages.py`.

# A wiped home answered a renewal before it knew of its loss

**Found by** an independent check of the clients' record.

**How it showed.** `nightly` at a sound site exited with 2, "this site knows no model", as the model's home came back wiped. A scheduler does not retry that.

**Cause.** The home answered before any site had compared its past, so it took itself for a new site.

**Fix.** It first waits for that check, as it does before a declaration.

**Cost.** A renewal may wait up to 5 s just after the home has started.

**Test.** `test_a_wiped_home_renews_no_job_before_it_knows_of_its_loss` in `tests/jobs/test_repeats_after_a_restore.py`.

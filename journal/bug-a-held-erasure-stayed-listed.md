# A restored site asked for an erasure that it had

**Found by** an independent test of upgrades.

**How it showed.** Under 0.8.0, a key was erased and readmitted, and the next dataset of that name took the erasure again. After a restore, `site resume` listed that erasure, though the backup had it, and repeating it did not help.

**Cause.** The site looked only at the erasure's first entry, which the readmission had undone.

**Fix.** An erasure counts as undone only while some of its keys are really admitted.

**Cost.** None.

**Test.** `test_an_erasure_that_release_0_8_took_twice_is_not_listed_while_the_site_has_it` in `tests/jobs/test_erasure_order.py`.

# A job whose id had been used before passed its byte cap

**Found by** an independent, model-run test of jobs.

**How it showed.** The links carried 1.96 MB for a job with a cap of 1 MB.

**Cause.** A site forgets all but 1,000 jobs, but the border keeps an id's account for a week, and an allowance never falls.

**Fix.** An account also has its job's time of submission, and a job with another starts a new one.

**Test.** `test_an_id_that_is_used_again_has_a_byte_cap_of_its_own`.

# A repeat got other bits after a renewal

**Found by** an independent, model-run test of the core.

**How it showed.** A job was repeated with its `plan.allowance` after a renewal and one more cold job. It ran with less, gave other components, and paid again.

**Cause.** A renewal was part of a job's identity, so that the next job would get the larger allowance. And of several repeats, only the last one's allowance was offered.

**Fix.** The limit and the renewal are kept beside the identity. A job that asks for an allowance that it has had is a repeat whatever they are.

**Left.** Only the last 64 jobs of a dataset are known. An older one gets no more than a new job would.

**Test.** `test_a_job_that_asks_for_its_old_allowance_is_a_repeat`.

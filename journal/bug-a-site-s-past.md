# Adding a site deleted or replaced every site's datasets and models

**Found by** independent, model-run tests of the operator's tools and of changing sites.

**How it showed.** A site had tried farspan on its own under production's names. If it had cleaned up, `site add` deleted the rows, model and versions
at every site, and `status` said healthy. If not, its model replaced theirs, its rollback chose their latest version, its version became a job's parent,
or it took their dataset over. A retired site's clean-up did the same once a member was restored. A model that a restored home deleted lived on as its successor.

**Cause.** A deletion was a name and a counter, obeyed from any member and passed on. Choices, copies and declarations went by name too.

**Fix.**
- Datasets and models have ids, which sort by age. A deletion names an id, and manifests and choices carry it. Those of earlier releases have none, and only the old counters delete them.
- A site forgets its deletions when it first meets another. One that is added sets its datasets and models apart: they are not sent, listed to others or merged.
  A dataset without rows gives way by itself. Whether a trial's rows should count is ambiguous, so jobs are refused until its admin says.
- A site declares nothing to another before it has that one's view, and ignores the view of another federation.
- Deletions in a view wait until the node has heard from most members since it started, and are not taken from a site that this one has consented to retire.
- Of two equal declarations the older stands. The first by name used to, even against one that all had long accepted.
- With ids, a declaration that only some sites took can be withdrawn, which frees a name that two sites declared at once.

Refusing every deletion and declaration after a restart until the history is checked was the first plan. It would stop a site that restarts while cut off from adding items,
so the site only waits up to 5 s for that check.

**Cost.** After a restart, a deletion waits while half of the other sites are away. Rows loaded before joining need `dataset create` once more.

**Left.** A retired site that has not heard so can still pass a new declaration to a member that was restored from before the retirement. For rollbacks, see [retired homes](bug-retired-homes.md).

**Tests.** `tests/jobs/test_pasts.py`, and `test_a_model_that_only_some_sites_took_can_be_withdrawn`.

**What the fix caused**, found by an independent, model-run test of it (`tests/jobs/test_disputes.py`):

| how it showed | fix |
| --- | --- |
| A site that was still waiting to obey a deletion acknowledged loads, and then dropped them. | It refuses them, and `status` says why. |
| A rebuilt site's dataset gave way to the older, deleted one of its name, and was deleted with it. | A site keeps what each declaration says that it follows, and never gives way to those. |
| A restored home took its first model back, and a site that had its second kept that for good. | The home deletes the second. |
| A rebuilt home that caught up with a site which had yet to obey a deletion took the deleted model for the first declaration, and deleted the live one. Found by reading. | No model gives way to one that it follows. |
| A trial's version of an earlier release was read under the federation's names, once its dataset was deleted. | Its model must be deleted first. |

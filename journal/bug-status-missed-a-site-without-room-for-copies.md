# `status` passed a site that could save no rows

**Found by** an independent test of the operator's tools.

**How it showed.** With one of three nodes drained and another down, every load failed, but `status` exited with 0 and no critical alert fired.

**Cause.** The check of whether enough nodes can write ran only if some disk failed, and counted draining nodes.

**Fix.** It is critical whenever the nodes that are up, not draining and able to write are too few for a load to be acknowledged.

**Test.** `test_a_site_is_critical_once_too_few_nodes_take_copies` in `tests/node/test_status_problems.py`. The fix costs nothing.

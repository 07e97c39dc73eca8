# Nodes logged an exception that no task retrieved

**Found by** the recorded check of the promises, under faults. No client saw an effect.

**Cause.** A load's commit goes on when its request is cancelled. If it then failed, as for a change of leader, nothing read its result.

**Fix.** `concurrency.shielded` drops such a refusal, which the client's retry meets again, and still logs any other error.
The cause comes from reading the code. The fault was seen four times in all, and was not repeated on real nodes.

**Test.** `tests/base/test_concurrency.py`.

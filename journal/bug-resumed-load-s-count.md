# A resumed full load counted users that it kept

**Found by** an independent reading of a fault test's output.

**How it showed.** The load said that it had dropped 260 users, and had dropped 200.

**Cause.** It counted all stored users that it lacked. But it keeps the rows that were saved since its first run began.

**Fix.** A trial's answer says from which stamp the load keeps rows, and the count stops there. That covers a replay too, which keeps what overlapped its original. The count also passes over files whose copies are all lost. It used to fail on them, so that a full load of files could not repair them.

**Test.** `tests/inputs/test_missing_parts.py`.

# Other rows for a staged batch were acknowledged and dropped

**Found by** an independent test of the clients.

**How it showed.** Over HTTP, a second request for a batch's number succeeded, and its rows were not in the load.

**Cause.** Digests were compared only after the commit.

**Fix.** An open load compares them too, and answers with a conflict. If an erasure has come between, it compares the numbers of rows.

**Test.** `tests/inputs/test_programs.py`.

**Cost.** None.

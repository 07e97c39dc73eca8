# The total epsilon omitted jobs without noise

**Found by** an independent test of the operator's tools.

**How it showed.** Sites ran a job under `open`, and then became private. The next version stated a total epsilon of 3.9 as complete, though the true one has no bound.

**Cause.** A job without noise pays nothing, and so left no mark in the ledger.

**Fix.** A site that adds no noise marks the dataset's books before its first job, and their total is never complete again. If no site added noise, the other sites give the mark back after a restore.
A mark of one open site among private ones stays its own, since a restored private site would otherwise inherit it. Exact jobs of 0.11.0 or earlier left no record, and are still omitted.

**Test.** `tests/engine/test_policy.py`.

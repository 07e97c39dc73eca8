# A large matrix replaced a table's numbered users

**Found by** an independent review of the fixes in 0.8.0.

**How it showed.** A matrix of 300 rows replaced the user `200` without a word.

**Cause.** Only 257 of its keys were looked up. A correction or a later export was not checked at all, even if it had
grown.

**Fix.** [Every batch is checked](guarded-rows.md), and so is whatever is saved before the commit. A matrix that follows
others is trusted only with their row numbers.

**Test.** `tests/inputs/test_collisions.py`.

**Cost.** A matrix with new keys reads the stored rows of its day once, unless it has `--same-users`, `--full` or `--op
add`. That was not timed.

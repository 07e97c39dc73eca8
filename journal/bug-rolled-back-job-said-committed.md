# A rerun did not say that its version was rolled back

**Found by** an independent test.

**How it showed.** After a rollback, a rerun of `nightly` said only that the job had committed, although readers got an earlier version.

**Cause.** A job's status knew nothing of rollbacks.

**Fix.** It has the field `rolled_back`, which the commands print. They still exit with 0, since an admin chose that version's fate and a retry would change nothing.

**Test.** `tests/jobs/test_outdated.py`.

**Cost.** None.

# An erasure cost the night's backup

**Found by** the project itself, as a known issue.

**How it showed.** A backup that ran while an erasure rewrote its files exited with 75, and cron did not run it again.

**Cause.** The cancellation was not among the errors after which the leader begins again.

**Fix.** It now is.

**Cost.** None.

**Test.** `test_an_erasure_that_falls_due_makes_a_backup_begin_again` in `tests/backup/test_upkeep.py`.

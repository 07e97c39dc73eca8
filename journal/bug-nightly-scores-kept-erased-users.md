# The nightly scores could keep an erased user

**Found by** an independent reading of the promises.

**How it showed.** The manual says that a nightly `score` clears erased users from its folder. But once an erasure nears its deadline, the version's rows are gone, so the documented command exited with 3 and left the old folder, with that user in it.

**Fix.** The Airflow task and the command for cron pass `--current`, which needs no old rows. The manual also says that a night whose job fails writes no scores.

**Test.** The test of Airflow's tasks in `tests/deploy/test_running.py`.

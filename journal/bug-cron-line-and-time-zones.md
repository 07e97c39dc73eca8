# The documented nights began at different hours, and named an unfinished day

**Found by** an independent, model-run test that followed the manual. Distant sites would seal up to
16 hours apart, against a deadline of 6. The Airflow DAG could not go on without a site, neither it
nor the line wrote scores after a failed job, and the runbook's report showed another version than
it promoted.

**Cause.** Cron goes by local time, and the line took today's date in UTC. The DAG called `job
submit`. No test ran the runbook.

**Fix.** The line fires hourly, goes on in the hour from 02:00 UTC, and names yesterday. `CRON_TZ`
would be shorter, but Debian's cron does not schedule by it. The DAG calls `job night`, and a test
runs the runbook's commands from the page.

**Test.** `tests/scenarios/test_runbook.py` and `tests/deploy/test_running.py`.

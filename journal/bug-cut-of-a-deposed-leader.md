# A deposed leader's cut stopped a window's expiry for good

**Found by** an independent test of a recorded load.

**How it showed.** A leader was paused just before it logged a job's cut, and continued after its successor had finished the job. The site never deleted another day of that dataset.

**Cause.** A proposal is sent again to each new leader. The old leader did that before its duty was cancelled, so the cut was logged after its release, and nothing released it again.
Every command of a leader's duty could land late in this way.

**Fix.** A duty's commands can be logged only in the term in which it began (`sitelog/requests.py`). A new leader also releases the cuts that no open job has, which mends a site that already has one.

**Cost.** None.

**Tests.** `tests/jobs/test_deposed_leaders.py`.

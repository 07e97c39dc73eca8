# Ended jobs kept their memory

**Found by** measuring real nodes' memory. It was a known issue of 0.9.0.

**How it showed.** Three open jobs in turn, at k = 240 on 8,000 columns, took the deciding node to 403, 547 and 696 MiB of a budget of 512.

**Cause.** A job's closures refer to each other and to the coordinator's matrices. Only a full collection frees such cycles, and Python starts one by the number of objects, not by their bytes.

**Fix.** A node collects once the libraries and what ended jobs may have left would fill half of its budget. The same three jobs now peak at 443 MiB. Each figure is from one run on real nodes.

**Not fixed.** Jobs that run at once keep their matrices while they wait for their turns.

**Test.** `tests/engine/test_ended_jobs.py`.

**Cost.** A node with a small budget pauses for up to two collections after each job.

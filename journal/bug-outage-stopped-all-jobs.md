# After 256 refused jobs, an outage stopped all jobs

**Found by** an independent, model-run test of absent sites. Ten models got there in 26 nights. Each
open job also polled four times a second.

**Cause.** A job stayed open until every site had heard of its ending, even one that had never heard
of the job.

**Fix.** A job that never had a plan closes without the sites that are away, once its deadline has
passed and a later job of its model has ended. Closing at the deadline alone hid the last refusal
from the returning site, which an older test caught.

Each such job also took a number, and so ended one of the 64 runs in which a manifest names its
ancestors. After 64 nights, a cut-off site's rollback no longer reached the others' versions. A run now
goes on across numbers that no version can have.

A returning site that repeated such a job's id then waited for ever for the home to send it. The home
now answers a repeat with the closed job.

**Test.** `tests/jobs/test_outages.py`.

# A restore refunded exposure after jobs that another site had refused

**Found by** an independent, model-run test of the privacy fixes.

**How it showed.** Site B refused six jobs for a bad row, after site A had paid for its moments. A was backed up, eight nights ran, and A was restored.
It then showed 0.961 spent, for a true 1.078.

**Cause.** A restored site paid the difference between another site's lifetime sum and its own. What it alone had paid stayed in its sum for good, and hid as much of any later loss.

**Fix.** Each site also lists what it saw of its last 4,096 jobs on a dataset, and a restored site pays each job's difference first. A site that joins learns that list too,
or a second witness would have the same jobs paid twice. Passing the sums around in normal times was rejected: a sum that is heard in mid-job is a pass ahead, and each hearing would keep that.

**Cost.** About 45 bytes a job in the site log's checkpoints, and in the reply to a site that catches up.

**Left.** Jobs of earlier releases are known only by their sums.

**Tests.** The last two of `tests/exposure/test_books.py`.

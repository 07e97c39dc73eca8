# A restore shortened a job's exposure, or hid that it had forgotten one

**Found by** an independent test of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| Datasets with windows of 1 and 90 days shared a ledger. After a restore, a job on the first had stopped counting by day 4. | A witness told only the dataset's own window. | It also tells the longest window of the ledger. |
| A restored site's only witness was replaced by a new site. The total epsilon fell from 340 to 162, and was still called complete. | The new site counted as a witness. | A site that is first met after the restore does not count, so the total is marked as incomplete. |

**Cost.** One optional number more in the testimony. A total may be marked as incomplete although a site that joined after the backup saw every job.

**Not tried.** The second case after a wipe with no backup.

**Tests.** `tests/exposure/test_testimony.py` fails on 0.9.0. Both cases are now right on real nodes.

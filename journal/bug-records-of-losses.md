# A loss was dated after the rows that it lost, or listed twice

**Found by** independent, model-run tests of the operator's tools and of the core.

| how it showed | cause | fix |
| --- | --- | --- |
| The leader's clock was a day ahead for two seconds. After a restore, `status` named a time after the lost loads, so the admin repeated none. | `since_us` was a time of the log, which keeps any leader's leap. | Each mark is logged with the site's time, and a loss takes that of the last mark that it kept. |
| A `site resume` after early expiry was cut short, rows were loaded, and its repeat listed the loss again. | A repeat was known by the rows being the same. | The loss is logged as open first, which can be repeated. Then the days are revived, and then it is settled. |

**Cost.** The time may be earlier than the backup: it is that of the last change that the site told another of. Backups of earlier releases have no such times.

**Tests.** `tests/jobs/test_loss_records.py`.

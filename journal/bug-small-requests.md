# Three small faults of requests

**Found by** independent, model-run tests of the core and of clients.

| how it showed | cause | fix |
| --- | --- | --- |
| A failover during `site resume` listed one loss twice, also in later manifests. | Each application of the command added the loss of days that had expired early. | It is not added if the last settlement was of such a loss and no rows have changed since. |
| A batch in JSON could not have waiting entries, though the API offers them. | Its columns had the dataset's limit. | They have the binary form's, and the same check against the dataset. |
| A load that stated 2^64 columns got an internal error. | The number did not fit a log entry. | It is bad input. |

**Test.** `tests/jobs/test_settling_twice.py` and `tests/inputs/test_odd_requests.py`.

**Cost.** None. If rows are loaded between a failed `site resume` and its repeat, the loss may still be listed twice.

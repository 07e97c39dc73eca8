# Stale facts had every later job refused

**Found by** an independent test of jobs under faults. A refused job renews no fact, so both lasted for good.

| how it showed | cause | fix |
| --- | --- | --- |
| After one night with a cut link, jobs were refused for a `--cap` that had ample room. | The estimate was the last version's bytes, with both hops of its relays. | Against a submitter's cap, it is the least of the kept versions that are alike. |
| After three `secure` sites had become two `open` ones, jobs were refused for the policy `secure`. | The other sites' policies came from their last job's accounts. | They come from the sites' present views of the membership. |

If all kept versions went through relays, one job without the cap renews the estimate.

**Tests.** `tests/limits/test_estimates.py`.

# Heavy users got private nights refused

**Found by** an independent, model-run review of [the ceilings](bug-crawlers-published-a-row.md).

**How it showed.** With 100,000 users of 10 items and 3,000 of 2,500, every night was refused. Accepted, it missed 2.3%, where its parent missed 0.75% of nearly the same rows.

**Cause.** The breadth followed the median row, so a pass scaled down the rows that held most of the variance. A night's low cap made that bias larger than the cold job's. The filter took the difference for a change in the data, and replaced good evidence with one noisy pass.

| one night on those rows | missed | stated |
| --- | --- | --- |
| as released | 2.33% | 3.99% |
| only the counts at a breadth of 4,096 | 2.50% | 3.30% |
| everything at 1,024 | 0.66% | 0.99% |
| everything at 2,048 | 0.62% | 0.83% |

**Fix.** If rows beyond the usual ceiling hold over a tenth of the entries, the breadth may grow until the job's whole allowance would reach a fixed mu squared. For short median rows that is an epsilon of 1,000. The ceilings of the small sums, which keep one row from becoming a component, are unchanged. With three secrets, cold jobs and two nights each missed 0.54 to 0.61% and stated 0.73 to 0.93%.

**Cost.** On such rows a cold job's epsilon rises from 670 to about 860, and a night's is about 55. Crawlers look the same to a histogram, and raise it as much.

**Still open.** The ceiling leaves little margin. On the test's rows, 15 jobs with five secrets missed 0.45 to 0.67%, but stated 0.76 to 1.19%, and 6 of them were over the default limit.

36,000 rows with lognormal lengths (a deviation of 1.5 in the logarithm) cost 0.7 to 1.1% in a cold job at that epsilon, so over half of their nights are still refused. Doubling the nights' breadth again did not help. The nights that got worse were those that made further passes, so the next thing to try is giving those passes the parent's weights for the rows. `tests/known/test_heavy_tails.py` shows it.

**Tests.** `tests/privacy/test_heavy_users.py` and `test_release_limits.py`.

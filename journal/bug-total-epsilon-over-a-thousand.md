# The total epsilon can pass 1,000 under the default limit

**Found by** an independent, model-run test of what crosses the border. **It is still open.**

**Cause.** The default limits exposure, and a whole row's mu squared is that times the job's breadth. An epsilon of 1,000 is a mu squared of about 1,550, so the mean breadth would have to stay under 155.
The total is not composed too loosely. Gaussian releases add their mu squared exactly, and the accountant converts the sum exactly.

**Attempt.** The ledger can already enforce that figure, so we tried `epsilon = 1000` as the default. Each line is one chain of a cold job and three nights, at three sites in one process, on commit 1e316aba. The year's epsilon is modelled: it adds nights of the measured breadth with an exposure of 5.5 in all.

| rows | limit | cold job's epsilon | nights' breadth | a year's epsilon | stated costs |
| --- | --- | --- | --- | --- | --- |
| 100,000 of 20 entries, Zipf | default | 377 | 125 | 789 | 0.69 to 0.99% |
| | 1,000 | 335 | 126 | 752 | 0.55 to 0.85% |
| 50,000 of 200, Zipf | default | 361 | 162 | 892 | 0.25 to 0.28% |
| | 1,000 | 351 | 130 | 780 | 0.25 to 0.32% |
| 50,000 of 2,000, equal popularity | default | 1,363 | 2,844 | 9,670 | 0.06 to 0.16% |
| | 1,000 | 479 | 156 | 983 | 0.06 to 0.16% |
| 99,000 of 10, and 3,000 of 2,500 | default | 832 | 1,974 | 6,678 | 0.77 to 1.17% |
| | 1,000 | 361 | 156 | 873 | 4.7 to 5.6% |

It cost almost nothing on three of the four, but would refuse every job beside heavy users. [An earlier trial](bug-crawlers-published-a-row.md) also refused other long rows, at 4.3% for 0.46%. So the default stays, and a site that wants the figure sets it.
Stopping at 1,000 without pacing for it would refuse the long rows' first job, and the heavy users' nights within days.

With a window, no limit can bound the total at all. It counts every night for ever, while the window is promised to pay for nights without end. A limit can bound only what one day's rows bear.

**Tests.** `tests/known/test_epsilon.py` and `tests/known/test_ledger.py`.

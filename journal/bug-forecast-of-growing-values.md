# The forecast refused a job whose components had not yet appeared

**Found by** a model-run fault script. **It is still open.**

**How it shows.** 120,000 users form 200 groups, and each user has 150 of the group's 1,500 items. At k = 200 on two sites, the job costs 3.15%. With a limit of 3.94% it is refused, for a forecast of 11.39% to 100%.

**Cause.** The first forecast's low end is a harmless 1%. The second takes the values of the third pass for the spectrum. Here their mean is 67, 78 and 126 in the first three passes, and then 261, 4,016 and 8,306, on its way to about 9,000.
The low end is cut if the values still grow, but a growth of 1.6 takes only two fifths off it.

**A fix that was measured and rejected.** Values that still grow bound the spectrum only from below, so the low end could be zero then. That changes no job's bits. But growth does not tell good jobs from dear ones, as these runs in one process show.

| rows | growth in the third pass | low end | stated cost |
| --- | --- | --- | --- |
| 80 groups of 400 users with 10 items each, k = 79 | 1.12 | 28% | 2.8% |
| 120 groups of 300 users with 15 items each, k = 119 | 1.09 | 35% | 4.1% |
| Case 20032 of `benchmarks/fresh_jobs.py` | 1.32 | 2.1% | 12% |
| Case 455 | 1.37 | 43% | 31% |

With the present threshold of 1.25, the first two would still be refused. The last two, of 15 early refusals among 52 cases, would spend their whole allowance first, and a test requires the early refusal of case 455.
After three passes, groups that have yet to appear look like a flat spectrum. A fix needs more passes before the forecast, which changes the jobs' bits and what a plan spends.

**A related bug.** If k equals the number of groups, the values can rise and fall from pass to pass and never settle. With 20 groups of 300 users, the job states a cost of over 99%, against 2.6% at k = 19 and 1.6% with twice the users. Centred rows of 20 groups have only 19 strong directions, but the cause is unknown.

**Tests.** `tests/known/test_clear_groups.py` shows both on small rows.

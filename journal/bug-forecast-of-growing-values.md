# The forecast refused a job whose components had not yet appeared

**Found by** a model-run fault script. **It is still open.**

**How it shows.** 120,000 users form 200 groups, and each user has 150 of the group's 1,500 items. At k = 200 on two sites, the job costs 3.15%. With a limit of 3.94% it is refused, for a forecast of 11.39% to 100%.

**Cause.** The first forecast's low end is a harmless 1%. The second takes the values of the third pass for the spectrum. Here their mean is 67, 78 and 126 in the first three passes, and then 261, 4,016 and 8,306, on its way to about 9,000.
The low end is cut if the values still grow, but a growth of 1.6 takes only two fifths off it.

**No fix has been tried.** Values that still grow bound the spectrum only from below, so they give no least cost, and the low end could be zero then. But [jobs whose growth is all noise](private-cost.md#the-forecast) would spend their whole allowance before they are refused. `benchmarks/fresh_jobs.py` would show how many.

**A related lead.** With 20 or 60 such groups, and k to match, the values rise and fall from pass to pass and never settle. Those jobs missed 99.9% and 97.7%, and stated that. Each ran once, in one process, and the cause is unknown.

**Test.** This case takes minutes and 4.5 GB, so it has none. Seed 8121 in `tests/known/test_overstated_costs.py` is a smaller job whose forecast is too high.

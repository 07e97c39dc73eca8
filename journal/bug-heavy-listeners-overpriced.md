# A few heavy listeners raise the reported cost far above the true one

**Found by** an independent, model-run test of the private policy.

**How it showed.** When 1 to 2% of the users also played two hits several times, a first job and a night reported 5 to 6% and truly missed 0.3% or less. The default limit refuses such jobs. Release 0.3.0 reported under 0.5% on the same rows, so this is a regression.

**Cause.** The heaviest of those rows are scaled down, so their sites tell outsized variances. `outsized.gain` adds all of them to the strongest direction outside the components, although the job has found their trend. Bisection puts the night's rise at 057c890. The first job's is older, and its commit was not found.

**Open.** No fix was tried. A model that accepts the cost commits.

**Test.** `test_a_trend_of_heavy_listeners_that_was_found_is_not_priced_as_missed` in `tests/known/test_large_rows.py`, expected to fail. Its first job reports 9.8% for a true 0.12%. Three other draws of its rows reported 10 to 12% for 0.07 to 0.5%.

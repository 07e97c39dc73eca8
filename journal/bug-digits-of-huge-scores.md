# Huge scores miss their 1e-4 of a deviation

**Found by** comparing the nodes' scores with `transform`.

**Cause.** Scores are float32, whose rounding error is up to 6e-8 of a value. Beyond about 1,700 deviations, that exceeds 1e-4 of one. The sums are not at fault: `test_long_rows_and_large_values_lose_no_digits` finds them right to the last digit.

**Why it stays.** No float32 lies close enough, so only another type can fix it. Float64 would double every folder of scores, and change the column's type for all programs that read one. Using it only when a huge score occurs would let one bot change a night's schema.

**Test.** `tests/known/test_signals.py`.

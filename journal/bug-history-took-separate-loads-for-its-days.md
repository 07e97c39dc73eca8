# Correcting the history `views` dropped separate loads named `views@DAY`

**Found by** an independent test with recorded requests.

**How it showed.** Their rows were gone, with exit code 0.

**Cause.** Any load with such an id counted as a day, because 0.7.0 did not record a day's history.

**Fix.** A load with a checksum and no history is separate. The history leaves it alone, and is refused if it has other
lines for that day.

**Test.** `test_a_load_with_an_id_like_a_day_s_is_no_part_of_the_history` in `tests/inputs/test_history.py`.

**Cost.** A day that was corrected on its own, under `ID@DAY`, is separate from then on.

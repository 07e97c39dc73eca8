# A late night named `01-05` replaced a later one

**Found by** an independent test of loads.

**How it showed.** `nightly` loaded `01-05` after `01-06`, and its older rows replaced the newer ones.

**Cause.** Only a name with a year was taken for a date that cannot be ordered.

**Fix.** A name that is just a day and a month is refused in the same way. Names like `jan-5`, and ranges with a fixed start, are still not ordered; see `tests/known/test_loads.py`.

**Test.** `tests/inputs/test_nightly.py`.

**Cost.** Such nights need a year in front, or `--any-day`.

# Empty rows and users of new items were listed as bots

**Found by** an independent test of the clients.

**How it showed.** Where values were small shares, empty rows filled the list for "large values". With strong tastes, users with one known item and twenty new ones reached an anomaly of 16.

**Cause.** An empty row was given the value 1. The fraud score was taken over the version's items, but judged as if it were a mean over all of the row's items.

**Fix.** An empty row's values are not measured. A row's length counts only the version's items.

**Test.** The last two in `tests/scores/test_outliers.py`.

**Cost.** A crawler of only new items is found after the next version. Inflated values on new items are still found at once.

# Empty rows and users of new items were listed as bots

**Found by** an independent test of the clients.

**How it showed.** Where values were small shares, empty rows filled the list for "large values". With strong tastes, users with one known item and twenty new ones reached an anomaly of 16.

**Cause.** An empty row was given the value 1. The fraud score was taken over the version's items, but judged as if it were a mean over all of the row's items.

**Fix.** An empty row's values are not measured. The length by which the means are judged counts only the version's items.

**Test.** The last three in `tests/scores/test_outliers.py`.

**A regression.** At first "too many items" used that length too, and an independent review showed that a crawler of 3,000 new items was not listed. The two counts now have a column each.

**Cost.** One more number for each row while it is scored.

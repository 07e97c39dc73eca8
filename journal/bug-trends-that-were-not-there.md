# Nights priced trends that were not there

**Found by** the small `thin` sequence of `benchmarks/realistic_nights.py`.

**How it showed.** After 20 popular items were withdrawn, nights missed 0.2%, stated 2 to 5%, and were refused.

**Cause.** The look compares two Gram matrices that were taken outside different directions. A displaced spare seems to have risen, and was priced at the upper end of its range. No search could bring it in, so the old matrix was never replaced.

**Fix.** [The fresh search](fresh-search.md) starts from such a trend's rows and measures it. If it is weak, it costs nothing, and the night replaces the matrix. A first version went by the rows that had joined the trend, 57 to 84, which were too few to trust the search. It now goes by the rows that the priced strength would take.

**Cost.** One more narrow pass on such a night.

**Test.** `tests/test_realistic_nights.py::test_no_night_is_refused_after_popular_items_are_withdrawn`.

# Nights kept a row bound, a centre and a lookout that no longer fitted

**Found by** an independent, model-run sweep of private jobs against exact PCA, on real nodes.

**How it showed.** After all values shrank a hundredfold, a night that missed 0.05% was refused at 97%. After they grew as much, every night stated 13% for 0.1%. When a column of years arrived or left, the total variance was off up to 356 times, and residuals up to 100 times. Values that had doubled lost over 0.2% to the row bound. Beside years, `resolved_entries` was 0.99 for a true 0.12.

**Cause.** A night never lowered its parent's row bound, and raised it only once a tenth of the rows were over it. It centred the columns that its parent's means named, and compared its look with one whose bands had other lengths. `resolved_entries` counted a centred column by its distances from the mean.

**Fix.** A night chooses its bound anew once more rows exceed it than a cold job would leave, or once the choice would be half of it. Under a lower bound it scales its parent's figures down alike: without that, most items seemed to have left, and the night stated 27%. It counts again if its centre makes up most of the rows' squares, and drops a lookout whose lengths are off twofold. `resolved_entries` counts centred columns in full, and is null if its noise has a deviation of over 0.0125.

**Cost.** One more count on the night of such a change.

**Tests.** `tests/privacy/test_search.py`, and `test_the_bound_follows_values_that_grow` in `tests/privacy/test_bound_cost.py`.

# A wide private job took 270 bytes a column, not 160

**Found by** an independent test of the documented limits. At 8M columns, nights took 2.3 to 2.5 GB where the plan said 1.7.

**Cause.** Every node holds the figures of all items, as float64. While a night weighed tonight's counts against its parent's, about 35 such vectors were alive: the parent's in three copies, the results, and numpy's temporaries.
Some of that work also ran on the event loop, where one expression over 16M items takes a tenth of a second or more.

| option | verdict |
| --- | --- |
| Count 290 bytes | It lowers a documented limit. |
| float32 | It changes every private result. |
| Each node holds only its own strips' figures | It is the way to far less, but every choice over all items then takes a sum across the nodes. Not built. |
| **No needless copy, and no long temporary** | Chosen. |

**Fix.** `banding.banded` runs a function of items on 32,768 of them at a time, and writes into the results. Sums over all items stay whole, so no bit changes: sixteen cold and warm jobs had the same digests before and after.
Factors of 1 and a centre of 0 make no copy, a first job has no vectors for its rises, and a night lets go of its parent's figures once it has counted. The forecast and the other scans run on the job's threads.

**Tests.** `test_bands_of_items_change_no_bit` and `test_a_night_holds_few_vectors_over_all_items` in `tests/limits/test_pieces.py`. [The benchmark](at-the-limits.md) has the peaks.

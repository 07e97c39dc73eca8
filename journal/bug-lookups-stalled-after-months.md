# Lookups stalled after months of new items

**Found by** an independent test of serving.

**How it showed.** After 120 nights that each added items at six sites, the first lookups after any new item took 10 s.

**Cause.** Each night leaves one file of awaited names, and each site's night one file of the catalogue. After a new item, every awaited file was matched with every file of the catalogue, and each request that came meanwhile did the same again.

**Fix.** The awaited names are joined and matched once with each file of the catalogue, under a lock, so later callers find the work done. A match searches from the smaller side, so thousands of small files cost no more than one large one.

**Test.** `test_awaited_names_are_matched_once_with_each_piece_of_a_catalogue` in `tests/limits/test_growth.py`.

# A second write of Spark or DuckDB was summed

**Found by** an independent test of the manual. Spark's case was a stated limit.

**How it showed.** An export ran twice into one folder, and every value was doubled.

**Cause.** The check of two writes knew only pyarrow's file names.

**Fix.** Spark also draws one id for each write, so it gets that check, but each write must have most of the other: the first version refused a day's events beside three late ones. DuckDB draws one for each file, and the files of one write may share most pairs of a user and an item. So two such files are refused only if they have the same pairs, in any order. Comparing bytes would miss a run that wrote them in another order.

**Test.** `tests/inputs/test_rewrites.py`.

**Cost.** Such files are read once more, and Spark's twice, if several writes share a folder. A table to which Spark appends mostly the same pairs each day needs `--trust-files`.

# One file could be added twice to a day

**Found by** checking [the argument that no site can tell](what-no-load-can-tell.md).

**How it showed.** A retry under a new id, or a night whose folder was a stale link to the last, doubled a day's values.

**Cause.** Only the id said whether lines were new, unless they had an `--as-of`.

**Fix.** An addition with `--day` or `--day-column` carries a hash of its files' real paths, sizes and versions. The site
refuses equal lines with that hash for the same day, unless it has `--any-day`. Unlike the
[evidence of 0.4.0](declared-loader.md), this is exact, and nothing is skipped on its account. It stands back wherever the
manual advises a new id: after a `replace`, a readmission, or a day that expired too early.

**Test.** `tests/inputs/test_repeats.py`.

**Cost.** Such an addition searches the dataset's loads at its beginning and its commit, for each day that already has an
addition. Copies of the files, Delta tables and tables in memory still count twice.

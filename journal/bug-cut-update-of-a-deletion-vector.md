# A cut update of a deletion vector loaded

**Found by** an independent test against Delta's own test tables.

**How it showed.** A commit that had lost all but its first line loaded, with the user that it deleted.

**Cause.** Spark counts a second deletion in a file only in `numDeletionVectorsUpdated`, which was not read.

**Fix.** A commit must have a pair of lines for each added and each updated vector. In case a writer counts an update as added and removed too, the least of the three counts is taken off.

**Test.** `tests/inputs/test_delta_logs.py`.

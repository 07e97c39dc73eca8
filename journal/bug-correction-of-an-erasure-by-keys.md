# Correcting the id of `rows erase` saved the rows that it meant to erase

**Found by** an independent test of the clients.

**How it showed.** `ingest --correct --id X` without `--op` saved its lines if X was the id of a `rows erase`. So it did
with `--day-column` for any erasure, and for a large erasure whose loader had died.

**Cause.** The loader looked only for the first batch of a finished `ingest --op erase`.

**Fix.** It looks for all three forms, in histories too.

**Test.** `tests/inputs/test_refused_corrections.py`.

**Cost.** A load that shares its id with an erasure needs `--op` if its first run has `--correct`.

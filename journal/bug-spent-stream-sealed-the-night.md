# A retried stream committed no rows and sealed the night

**Found by** an independent test of the clients.

**How it showed.** After `Unavailable`, the same call to `ingest` with an Arrow stream replaced its open load by an empty one, took the id and sealed the label.

**Cause.** The first call had read the stream, and only corrections doubted one without rows.

**Fix.** Loads, histories and erasures refuse such a stream, unless it is alone, has no id or label, and no load is open.

**Test.** `tests/inputs/test_programs.py`.

**Cost.** A program whose stream may be empty must pass a table. A bare retry whose first call opened no load still reports 0 rows, and changes no row.

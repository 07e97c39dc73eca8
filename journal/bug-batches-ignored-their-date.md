# A late batch replaced newer rows

**Found by** an independent test of the clients.

**How it showed.** `rows.put` with an older `as_of` replaced newer rows, and an older load replaced a newer batch.

**Cause.** The batch's log entry did not carry the date.

**Fix.** It does now, and loads and batches share the rule in `rows/table/exports.py`.

**Test.** `tests/inputs/test_programs.py`.

**Cost.** The entry has two more fields. Earlier entries lack them, and apply as before.

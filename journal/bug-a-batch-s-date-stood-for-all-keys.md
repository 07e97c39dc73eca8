# A batch's date stood for all keys, or for none

**Found by** an independent review of the fixes in 0.8.0.

**How it showed.** After `put(as_of=today)`, yesterday's export of other users was refused, which 0.7.0 had loaded. If
the batch only added entries, that export replaced them silently.

**Cause.** The site kept one date for a dataset.

**Fix.** It keeps the span of stamps of each date's batches, and [looks up an older export's keys](guarded-rows.md)
among their rows. An older full load is refused whatever its keys.

**Test.** `tests/inputs/test_collisions.py`, and `test_exports_and_dated_batches_undo_no_newer_rows` in
`test_random_loaders.py`.

**Cost.** A program that dates its additions today, and then loads yesterday's export of the same users, is now refused.
It must leave out `as_of`, or pass `--any-day`.

**A mistake on the way.** The first version also looked up keys that the load leaves out as erased, so a returning
user's batch would have stopped the export.

# A late batch replaced newer rows

**Found by** an independent test of the clients.

**How it showed.** `rows.put` with an older `as_of` replaced newer rows, and an older load replaced a newer batch.

**Cause.** The batch's log entry did not carry the date.

**Fix.** It does now, and loads and batches share the rule in `rows/table/exports.py`.

**Test.** `tests/inputs/test_programs.py`.

**Cost.** The entry has two more fields. Earlier entries lack them, and apply as before.

**A regression.** An independent review found that one batch of today's entries then stopped the `nightly` load of yesterday's export, even without a key in common. A readmitted user's batches need that date. So only a batch that replaces rows now records it. The site keeps one date for the dataset and none for a key, which leaves two cases open in `tests/known/test_batches.py`. An older export replaces entries that a batch has added since, as it did in 0.7.0. And a batch that replaces rows stops older exports of other keys too; that refusal has a remedy, while the lost rows had none.

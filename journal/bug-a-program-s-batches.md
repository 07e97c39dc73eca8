# A correction dropped a program's batches

**Found by** an independent, model-run test of loading.

**How it showed.** A program sent batches called `2027-01-07:0` and so on. The first run of nightly.sh for that night took them for an earlier export, and dropped their rows with exit 0. A true correction dropped later ones too.

**Cause.** A batch counted as a load's by the start of its id, since 0.1.0 left no other record of a load.

**Fix.** A correction is refused if a batch has such an id and belongs to no recorded load. That is checked when it begins, and at each of its batches.

**Test.** `tests/inputs/test_foreign_batches.py`. One older case corrected a batch that had been sent by hand, and now expects the refusal.

**Cost.** A load of 0.1.0 cannot be told from a program's batches, so it can no longer be corrected. Its rerun is still known.

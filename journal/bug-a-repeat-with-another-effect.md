# A repeat with another effect passed

**Found by** an independent test of restores.

**How it showed.** The list did not say that a readmission had had `--purged`. Repeated as listed, it left her row out of the next load, and the site resumed. A full load also counted as repeated without `--full`.

**Cause.** A repeat was known by its id or its lines, and never by what it did.

**Fix.** A note has its change's options and counts, readmissions have such notes too, and [the effect is compared](proof-of-a-repeat.md).

**Test.** `tests/jobs/test_proofs.py`.

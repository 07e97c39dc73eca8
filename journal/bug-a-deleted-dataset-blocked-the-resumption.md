# An erasure in a deleted dataset blocked `site resume`

**Found by** an independent test of the operator's tools.

**How it showed.** The erasure could not be repeated, so the only way on also waived all real ones.

**Cause.** A later backup's erasures were owed by name, whatever had become of the dataset.

**Fix.** They are filed with the dataset's id, and do not count once any site or later backup shows its deletion.
An independent test then declared the name again, and the user was back. So they now stay owed, and become a new loss when that happens.

**Cost.** None.

**Test.** `test_an_erasure_in_a_deleted_dataset_blocks_nothing_until_its_name_returns` in `tests/backup/test_recovery.py`.

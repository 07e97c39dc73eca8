# An old erasure took a user's new rows in the next dataset

**Found by** an independent test of restores.

**How it showed.** A user was erased and readmitted. The dataset was deleted, declared again and loaded. A rerun of the old erasure, under its id, then removed the user's new rows. Without the deletion, it changes nothing.

**Cause.** The next dataset took over the erased keys, but not the receipts by which a repeat is known. So the erasure counted anew, and further code made the readmission count anew too.

**Fix.** The keys' record has the request's id and digest, so that now recognises the repeat, of one batch or of many. The code for counting anew is gone. The same id with other keys is still a new request there.

**Cost.** None.

**Tests.** `test_a_deleted_dataset_s_erasure_spares_the_user_s_new_rows` in `tests/jobs/test_doubtful_erasures.py`, and the last in `tests/inputs/test_large_erasures.py`.

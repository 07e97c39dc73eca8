# The repeat of a deleted dataset's erasure looked like a new one

**Found by** the developers, who listed it as a known issue of 0.9.0.

**How it showed.** A dataset was deleted and declared again. `ingest --op erase` with the old file and id [rightly changed nothing](bug-an-old-erasure-took-new-rows.md), but printed only "erased".

**Cause.** The client counted earlier batches by their receipts, which had gone with the dataset.

**Fix.** A batch that has no entry in the dataset after the erasure counts as earlier too. So `ingest` adds that the batches were there from an earlier run, as for any other repeat.

**Cost.** None.

**Test.** `test_a_file_s_erasure_that_a_deleted_dataset_took_is_reported_as_a_repeat` in `tests/jobs/test_doubtful_erasures.py`.

# A job lacked rows when digests were cached during a compaction

- **Found by** an independent, model-run test of storage.
- **It showed** as a committed version with 23,248 of 23,999 rows. A reader had chosen its ranges before a step of a compaction,
  waited for a stalled disk, and then asked the other copy, whose node had cached that file's stubs after the step.
- **Cause.** Cached stubs had only the slots that compaction had left of the file, but answered for any range. The job took the short listing for its rows.
- **Fix.** Stubs know their slots, and a range beyond those is read from the file.
- **Test.** `test_stubs_of_a_half_compacted_file_do_not_stand_for_all_of_it` in tests/rows/test_compaction_races.py.
- **So that the next one is not silent,** a reader holds each answer against the log. Cached stubs come with the number of the file's other rows, and both must add up to the log's count.
  So must a read of a whole file, and every copy must have the log's size. Otherwise the other copy is asked, and the first is checked against its digest. That also catches another file under
  a copy's name, whose own checksums pass. The check is by read, since the log has no count for a cut: that depends on which keys its files share. See tests/rows/test_counts.py.
- **Cost.** Stubs are cached for all of a half-compacted file, and the records of a checked answer are counted.
- **Since then,** [the stubs have gone](folding-days.md#the-change-between-two-cuts), with their test. Reads of pages are still held against the log.

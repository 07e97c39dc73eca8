# An erasure was "done" while the row was on two disks

- **Found by** an independent, model-run test of row storage.
- **It showed** when an erasure came between the first and the last batch of a full load: every node confirmed it, and two files still held the row.
- **Cause.** Compaction keeps versions apart at the start of a full load. That fence also kept the old row from its erasure.
- **Fix.** A version that replaces or erases a row, at or before the latest erasure that is due, ends all earlier ones whatever the fences.
  A dataset that an earlier release compacted with a full load pending is compacted once more.
- **Not the fix.** Dropping the fence would sum an `add` within the load with the rows that the load drops.
- **Test.** `test_an_erasure_during_a_full_load_takes_the_older_row_off_the_disks` in tests/rows/test_compaction_races.py.
- **Cost.** That one compaction.

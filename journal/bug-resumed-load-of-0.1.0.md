# A load that 0.1.0 had begun brought erased users back

- **Found by** a new test of the data folders that a crash of each release leaves.
- **It showed** as 13 of 20 erased users in the next version. Their load was half done when they were erased, and was finished after the upgrade.
- **Cause.** 0.1.0 kept no record of a load, so its remaining batches counted as lines that the site first saw after the erasure.
- **Fix.** When a loader resumes such a load, the site notes the time of its first receipt, and erasures since then bar all of its batches.
- **Test.** tests/stored/test_crashes.py.
- **Cost.** None.

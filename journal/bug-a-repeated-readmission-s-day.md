# A repeated readmission stated a day that no longer held

**Found by** an independent test of erasures.

**How it showed.** After a later readmission had set an earlier day, `rows readmit --id` still said "from 2026-01-05 on".

**Cause.** A repeat only looked for keys that are barred on its own day.

**Fix.** It also counts those that are no longer barred on the day before, and says so.

**Test.** `tests/rows/test_repeated_readmission.py`.

# Erasures were forgotten, or had the wrong day

- **Found by** independent, model-run tests of row storage, of the operator's tools, and of recorded requests.
- **It showed** in five ways. An erasure before a dataset's first load was forgotten. One that was repeated under its id after an upgrade did nothing.
  One that was repeated after a restore dropped the lines of users who had come back. Anyone's rows of tomorrow barred the erased user's new lines of that day.
  And jobs with an earlier cut committed until three quarters of the deadline, not half.
- **Cause.** Marks were kept only while some known load was older, and an erasure was dated by its arrival, or by the latest day of any row.
- **Fix.** Marks are always kept, with a day, which `--as-of` can set or mend. A repeat stores the marks that its receipt lacks. An erasure searches later days for its own keys.
  The other sites remember each erasure's day under a keyed hash of its id, and a site with an unsettled loss asks them.
  From half of the deadline on, the log bars earlier cuts; the rewrite still waits until three quarters, so that it serves several erasures.
- **A list that is erased every night** added 7 MB a million keys each time, which another such test found. An erasure of 1,000 keys or more now takes its keys from the earlier ones that it covers.
  A receipt keeps the digest of the batch as it was sent, so a retry still finds it. Such an erasure cannot be mended to a day before those whose keys it took.
- **A correction** puts back no row that has been erased since its load began, and removes the withdrawn row instead.
- **The same mistake elsewhere.** An earlier release's loader, which announces no load, brought erased users back with an old file. Its batches are now compared with those from before the erasure (tests/inputs/test_late_repairs.py).
- **Weighed and dropped.** Guessing a repeated erasure's day from the loads before it: a day too early brings an erased user back.
- **Test.** The tests of erasures in tests/rows/test_dates.py, and tests/jobs/test_erasure_days.py.
- **Cost.** 7 bytes a key and about 60 an erasure, for good, in the site log's checkpoints. An erasure takes up to 3 s longer if rows of tomorrow are stored.
  If that search fails, it covers tomorrow for all its keys. Each erasure asks the other sites for the time once more, and tells them its day.

The other sites no longer keep the days of erasures, but [their order](lost-erasures.md).

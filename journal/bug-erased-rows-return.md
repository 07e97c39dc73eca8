# Erased rows came back with an old disk or an undated file

- **Found in** the project's own records, and shown by an independent, model-run test of recorded requests.
- **It showed** twice. A disk that was put back held an erased row for a minute while its erasure was "done". And an export that was written before an erasure,
  and loaded after it without a date, brought the user back.
- **Cause.** A copy that the log does not name is deleted only two epochs later. Undated lines counted as new unless the site had seen them.
- **Fix.** A node that finds such copies from before an erasure at its start ends those epochs, and deletes them before it is ready.
  A loader tells when the last of its files was changed, and erasures since then bar their lines.
- **What is left.** A file that was copied after the erasure without its time, a data frame and a Delta table have no such time. Those need `--as-of`.
- **Tests.** The last tests of tests/rows/test_disks.py and tests/inputs/test_late_repairs.py.
- **Cost.** An undated load asks for each file's time. Batches that are being written when those epochs end are sent again.

# Erased rows came back with an old disk or an undated file

- **Found in** the project's own records, and shown by an independent, model-run test of recorded requests.
- **It showed** twice. A disk that was put back held an erased row for a minute while its erasure was "done". And an export that was written before an erasure,
  and loaded after it without a date, brought the user back.
- **Cause.** A copy that the log does not name is deleted only two epochs later. Undated lines counted as new unless the site had seen them.
- **Fix.** A node that finds such copies at its start ends their epochs once the site has an erasure, and deletes them before it is ready or confirms.
  That includes later epochs than the log's, which a restore leaves behind; the first attempt missed those.
  A loader tells when the last of its files was changed, and erasures since then bar their lines.
- **What is left.** A file that was copied after the erasure without its time, a data frame and a Delta table have no such time. Those need `--as-of`.
- **Tests.** Those of an old disk in tests/rows/test_disks.py, and of an old file in tests/inputs/test_late_repairs.py.
- **Cost.** An undated load asks for each file's time. Batches that are being written when those epochs end are sent again.

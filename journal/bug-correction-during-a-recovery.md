# A correction at a recovering site was undone by an older one

**Found by** an independent test of the record.

**How it showed.** At a restored site, a new correction back to the backup's lines exited with 0. The replay of the lost
correction then put the wrong lines back.

**Cause.** It changed no row, so it passed as a rerun before the site asked for `--replay`.

**Fix.** A correction needs `--replay` during a recovery even if its lines are the saved ones.

**Test.** `tests/inputs/test_refused_corrections.py`.

**Cost.** A rerun of `nightly` for a night that the backup has now exits with 75 too until the site resumes.

# A run that was held up put its withdrawn export back

**Found by** an independent, model-run test of loading.

**How it showed.** nightly.sh read a bad export, and waited for the dataset's owner. The export was mended and loaded. The first run then went on as a correction of that one, and both exited with 0.

**Cause.** `--correct` took the place of whatever had the id when the load began, which may be long after it read its files.

**Fix.** The site notes each load's latest run. A loader asks for that before it opens its files, and the entry that begins a correction refuses it if a run has come since. That exits with 75, so the script reads the files again.

**Test.** `test_a_run_that_read_first_does_not_correct_one_that_read_later` in `tests/inputs/test_overlaps.py`.

**Cost.** One more request with `--correct`. Loaders of earlier releases are not checked.

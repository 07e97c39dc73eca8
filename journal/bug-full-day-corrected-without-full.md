# A full day was corrected without `--full`

**Found by** an independent test with recorded requests.

**How it showed.** The command succeeded, but the rows that the full load had dropped did not come back.

**Cause.** Only a dataset without a window refused that.

**Fix.** Both do. A correction without any lines may still empty its days.

**Test.** `tests/inputs/test_corrections.py`.

**Cost.** Such a correction must repeat `--full`.

# A lost file with only corrected lines could not be repaired

**Found by** the author of [the last repair](bug-corrected-load-stopped-a-repair.md), and an independent test with
recorded requests.

**How it showed.** `dataset show` named no load to run again, and the file stayed unreadable.

**Cause.** A repair was completed by a batch, and this one needs none.

**Fix.** The correction is listed, and its rerun drops the file, with the cuts from before the correction.

**Test.** `test_a_rerun_gives_up_a_lost_file_that_had_only_corrected_lines` in `tests/rows/test_loads.py`.

**Cost.** A job with such a cut is refused, as nobody has its lines.

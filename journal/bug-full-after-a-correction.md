# `--full` after the same correction without it kept rows that the load lacks

**Found by** an independent, model-run test of the core.

**How it showed.** The second command exited with 0 and said that all older rows were gone. A version had 200 rows for 120.

**Cause.** The first run had put older rows back, under the correction's own id and with later stamps. The second run only added the marker, which drops what is older than the load.

**Fix.** Once a correction has put rows back, `--full` begins a new correction, which sends the lines again.

**Test.** `test_a_correction_that_becomes_a_full_one_drops_what_it_had_put_back`.

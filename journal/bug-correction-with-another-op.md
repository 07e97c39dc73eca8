# A history with an emptied day could not change its op

**Found by** a recorded run under faults. An independent test of the record found its trigger.

**How it showed.** A correction exited with "has 1 batches with op add, so none is number 0 with op replace".

**Cause.** An emptied day has no checksum, so the loader took it for a load from before 0.8.0, and sent a batch to
compare. Behind that lay a second fault: after a rerun, a correction without `--op` could take the emptied day's old op.

**Fix.** A day without lines is not compared, and the day that committed last gives the op.

**Test.** `tests/inputs/test_refused_corrections.py`.

**Cost.** None.

# A correction back to the saved lines lost to an older run

**Found by** an independent test with recorded requests.

**How it showed.** It exited with 0, and the wrong lines of a run that had begun meanwhile then committed.

**Cause.** Equal lines were answered as a rerun before the check for another run.

**Fix.** It exits with 75, as any overtaken correction does, and its rerun drops the other.

**Test.** `tests/inputs/test_repeats.py`.

**Cost.** None.

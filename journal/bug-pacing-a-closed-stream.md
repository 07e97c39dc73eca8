# Pacing a closed stream logged an internal error

**Found by** independent, model-run tests that recorded a cluster under faults.

**How it showed.** A gateway logged `ValueError: negative file descriptor` after a link was cut. No other effect was seen.

**Cause.** The pacer expects an `OSError` from a socket that has closed, as Python's own give. The stand-in that uvloop hands out raises a `ValueError`. Three other uses of a stream's socket had the same gap.

**Fix.** All four share one list of a closed socket's errors. It costs nothing.

**Test.** `test_a_stream_that_has_closed_raises_nothing` in `tests/border/test_pacing.py`.

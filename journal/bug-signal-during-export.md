# SIGTERM during an export left no model

**Found by** an independent, model-run test of readers.

**How it showed.** A scheduler's SIGTERM, or a closed terminal, ended `version export` while it moved its files in. The folder had no model, and a hidden one with both copies stayed for good.

**Cause.** Only `fit` turned those signals into exceptions, so the undoing never ran.

**Fix.** `export` itself catches both, unless the program has its own handler. While it writes, a signal stops it. Once it moves files, it finishes. It then cleans up and raises the signal again, so the process ends as it would have.
Python allows that only in the main thread. Elsewhere the signal is like a power cut, after which the export can be run again.

**Test.** `tests/client/test_export_signals.py`.

# A killed empty night could never be sealed

**Found by** an independent test of the clients and connectors.

**How it showed.** `nightly --allow-empty` was killed between its load's beginning and its commit. Every rerun exited with 2, and even the real export did not seal the night.

**Cause.** The rerun took the open load for a saved one. And that load held the label, though it had no line to wait for.

**Fix.** Only a committed load ends the rerun. A load without lines that takes nothing back holds no label.

**Test.** `tests/inputs/test_unfinished.py`.

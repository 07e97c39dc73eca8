# The lines of a `replace` were added again

**Found by** an independent test of the clients and connectors.

**How it showed.** A window was filled with `ingest --day-column`, which replaces. The first `nightly --day-column`, which adds, had the history's last day line for line. That day counted twice, with exit code 0.

**Cause.** Within a day, equal lines were a repeat only if both loads were additions. Across days, a `replace` was compared only if it was a night.

**Fix.** [The earlier load's op no longer matters](judging-loads.md#repeats), and in a window, every load is compared with the other days.

**Test.** `tests/inputs/test_counted_once.py`, and `test_old_loads.py` for loads that the site no longer lists.

**Cost.** A program that fills several days from one table needs `--again`.

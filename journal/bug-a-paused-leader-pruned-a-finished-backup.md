# A paused leader pruned files of its successor's backup

**Found by** an independent test of the operator's tools.

**How it showed.** A backup failed before its manifest, and its rerun's leader was paused as it began to make room. The next leader reused the failed run's files and finished. The old one woke and deleted them, so the only backup was listed as sound and could not be restored.

**Cause.** Making room spared the files of rows and versions, but not the tables and ledger segments, which a backup reuses too. The leader also checked its term only once, before all deletions.

**Fix.** Making room spares everything that the backup could reuse, so no deletion that is already under way can hit a successor's file. Each deletion also waits for the keepers first, which costs a round trip within the site.
The second change alone would leave a window, since a pause can fall between the check and the deletion. What remains is a table that changes and then returns to the very bytes of a failed run, during such a pause.

**Test.** `tests/backup/test_bad_stores.py`.

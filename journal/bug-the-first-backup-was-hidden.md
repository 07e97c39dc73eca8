# A site that had gone back hid its first backup

**Found by** an independent test of the fix for [hidden backups](bug-a-backup-hid-a-better-one.md).

**How it showed.** A site went back, undeclared and unnoticed, to a snapshot from before its first backup. Its next backup became the newest, and with `--keep-days` it pruned the better one.

**Cause.** A site knew its own backups by their secret, which it draws at its first backup. Without that, it took itself for a new site that uses an old store.

**Fix.** A manifest also names an id that the site draws at its first start. So the forgotten backup opens a loss, and the new one is refused.

**Cost.** One more field in a manifest. Backups of 0.8.0 and earlier lack it.

**Test.** `test_a_forgotten_backup_shows_an_unnoticed_restore[nothing]` in `tests/backup/test_recovery.py`.

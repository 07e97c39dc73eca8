# A backup adopted a truncated file

**Found by** an independent test of the operator's tools.

**How it showed.** After an interrupted copy of the store had cut short the newest manifest and one file, all later backups succeeded, and none could be restored.

**Cause.** A stored file whose size the newest manifest did not give counted as whole.

**Fix.** Such a file is read back, as with `--verify`, and uploaded again if it is damaged.

**Cost.** The backup after an interrupted one downloads what that had uploaded.

**Test.** `test_no_file_counts_as_whole_because_the_newest_manifest_is_damaged` in `tests/backup/test_refusals.py`.

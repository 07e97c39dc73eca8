# A half-copied export opened with another version's rotation

**Found by** an independent test of the clients.

**How it showed.** A copy over yesterday's export that stopped before its last file opened as the new version, with the old `rotation_`.

**Cause.** `rotation.npy` was the one file that was read without a check.

**Fix.** The bytes that are read must have the digest that the manifest lists.

**Test.** `tests/scores/test_mixed_export.py`.

**Cost.** None. Folders of releases that wrote no digests still open unchecked.

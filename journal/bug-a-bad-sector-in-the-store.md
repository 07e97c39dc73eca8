# A bad sector in the store blocked backups and restores

**Found by** an independent test of the operator's tools.

**How it showed.** `--verify` exited with 75 for ever on a file that gave EIO. In the newest manifest, that error also stopped every backup, and the restore of older ones.

**Cause.** EIO counted as an outage, and only a wrong checksum or a missing file as damage.

**Fix.** A file is damaged if it gives EIO twice while the store can be listed. Taking every EIO for damage was rejected: a soft NFS mount gives it in an outage, and a restore would then pass over a sound later backup's erasures.

**Test.** `tests/backup/test_bad_stores.py`.

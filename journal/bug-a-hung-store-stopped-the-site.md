# A backup folder that hung stopped the site

**Found by** an independent test of the operator's tools.

**How it showed.** When the file server stopped answering during a backup, the nodes could no longer write to their own disks. The site lost its leader, and `status` blamed those disks.

**Cause.** `make_folder` looked at the store while it held one lock for the whole process, which every durable write takes.

**Fix.** Each folder has its own lock.

**Test.** `tests/backup/test_bad_stores.py`.

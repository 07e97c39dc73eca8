# Erased rows stayed in unfinished uploads

**Found by** an independent test of the operator's tools.

**How it showed.** A node was killed during an upload to S3. After every user was erased and all old backups pruned, the bucket still had that file's parts.

**Cause.** Pruning listed only finished objects.

**Fix.** Every backup aborts the unfinished uploads under the site's prefix. Pyarrow has no call for that, so botocore does it. Splitting files to avoid multipart uploads would have left those of earlier releases.

**Cost.** A dependency, and two more rights in the bucket. Without those, the backup succeeds and says what it could not do.

**Test.** `tests/backup/test_uploads.py`.

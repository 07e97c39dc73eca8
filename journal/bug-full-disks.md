# A full site could not erase or expire, and a node that was down counted as a loss

- **Found by** an independent, model-run test of row storage.
- **It showed** in three ways. After a restart on full disks, a site took no erasure or deletion. One full site kept expired days from being deleted at every site.
  And a full load, while two nodes were briefly down, refused the waiting job and dropped the previous cut.
- **Cause.** The reserve was released only by a request or a deletion that had already got past the site log, which needed the room itself.
  A full load took any file without a live copy, of any day, for lost.
- **Fix.** A node on a full disk gives its reserve up if it cannot join the log for 2 s, or the log is in trouble for a minute, and before it asks or answers another site about deleting.
  A deletion releases it before the entry that admits an admin's request (tests/node/test_full_site.py).
  Only copies that are marked damaged or on removed nodes are lost, and only those that the load replaces count.
  An unexpected error in one dataset's compaction no longer keeps the others' erasures waiting.
- **Weighed and dropped.** Releasing the reserve at the log's first failed write: jobs could then fill it before an erasure comes.
- **Tests.** The last two of tests/rows/test_disks.py, and tests/jobs/test_full_disks.py.
- **Cost.** None.

A later independent, model-run test found that full disks took no revocation, so the certificate went on working. A revocation now releases the reserve too (`tests/node/test_full_site.py`).

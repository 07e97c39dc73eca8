# A running node did not notice that its site log had left the disk

**Found by** an independent, model-run test of the core.

**How it showed.** `sitelog/` was removed under one node at a time. Each stayed ready, and went on confirming entries into an unlinked file. After the third, a restart lost every row.

**Cause.** The log's file was looked at only when it was opened.

**Fix.** A write counts only if the database and its journal are still the files that were opened, and an idle node looks every 2 s. If they are not, the node writes its whole log afresh from memory,
and sets aside any other file of that name. Exiting would have been simpler, but loses the log if it vanishes at all nodes at once.
The first form of this fix left the note of the old file's identity, so the next start reported a restore. The note now follows the file.
A second independent test cut the files to 0 bytes in place, which went unseen, and emptied whole folders, which came back without their labels, so that no node would start again.
A file that has shrunk now counts as gone, and a running node writes a missing label again (`tests/node/test_labels.py`).

**Cost.** Eight `stat` calls a write.

**Tests.** `tests/sitelog/test_vanished.py`.

## Rot inside the file

It showed only at the next start. So the logs of all nodes could rot, months apart and with every node ready, and one power cut then lost the site.
A node now reads its log from the disk at least once an hour, through a second connection, since the first has pages and the schema in its cache. It writes a damaged one afresh, as it does
when a write meets damage. Closing and opening the file would be simpler, but gives up the journal's space, which a full disk does not give back.

**Cost.** The node's writes wait for that reading. **Tests.** The last of `tests/sitelog/test_vanished.py`, and the scrubs in `test_store.py`.

An independent, model-run test damaged the journal after such a reading, and a restart replayed its first part over newer pages. Each reading now ends with a write, which begins the journal anew.

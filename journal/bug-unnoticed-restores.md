# Restores that nobody noticed, and a consent that came back

**Found by** the project's own records (the first), and an independent, model-run test of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| After a restore of every site, or of one that was cut off, a job committed with 500 of 800 rows and no loss. Readers got version 1 after version 2. | Only another site's memory could show a loss. | A node notes its log's inode and that inode's generation. If more of a site's nodes start from copies than from their own folders, the site records a loss. "Latest" waits for another site. |
| For five minutes after a cut, a site told nobody of new rows. | Its pauses between tries grew, and nothing woke it. | They stay at a second while it has rows to tell, and any change wakes it. |
| A restore brought back a withdrawn consent, and a healthy site was retired. | The change was made at the first view that the site heard. | A consent from before a start counts once the other deciders have checked the site's history. A loss withdraws it. |

The inode number alone would not do, since a file that is deleted and copied back often gets the same one. The time of its last change would not either: `chown` moves that.

**Cost.** Moving most of a site's folders at once needs `site resume`. A restored site that is cut off has no latest version, and deletes nothing.

**Left.** A snapshot of a disk or file system keeps each file's identity, and so does a copy over the old files. Nothing on the machine tells that from a restart.
Closing the gap would need another site's word before each receipt, which would stop a site that is cut off from saving rows.

**Tests.** `tests/jobs/test_restores.py`.

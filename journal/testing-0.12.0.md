# Independent tests of release 0.12.0

These model-run tests were made without sight of the authors' notes. Each find repeated on real nodes, and passed with its trigger left out.
A fixed find has its own entry, and an open one is among [the known issues](../docs/known-issues.md).

| part | commit | finds | what held |
| --- | --- | --- | --- |
| the core | a573f6f8 | 9 | 4,529 batches and 257 versions matched the record, with zones, three copies and mixed policies, 10 swapped nodes, 33 changes of sites and 3,269 damaged files. 275 repeated jobs had equal bits, 247 of them under faults. Private versions were checked by their row counts only. |
| the clients | a573f6f8 | 13 | About 3,000 runs of `score` on older versions, most under faults. Loads from SeaweedFS under cut replies. The reader on its oldest dependencies. |
| the operator's tools | a573f6f8 | 11 | 185 backups and about 65 operator's steps and faults under load lost no row or audit line. Six of those backups were restored. |
| the fixes of loads | 476fc73a | 8 | Reruns after an upgrade, a replay onto a backup of 0.11.0, and that release's loader. |
| the fixes of nights | 0397b42e | 9 | Ten nights with cuts, kills and pauses had no partial version after a whole one. |
| the fixes of restores | 0397b42e | 6 | Upgrades from 0.11.0 under load, with a late and a killed node. No erased user came back. |
| the fixes of private jobs | 2ccb3b1b | 3 | In 292 jobs in one process, over eight weightings, no variance, total or mean left its bound. Four that would commit missed more than theirs. |
| the other fixes | 2ccb3b1b | 7 | About 28 resumed messages gave equal bits, and the meter never stated too little. |

**Every test of a fix found faults in it,** and many were new: sound loads and jobs that were refused, and a drift that hid a bad load. The fixes of those finds have had no independent test yet.

**Not tested:** power loss, wrong clocks, `node recover`, rotating an authority, restores onto other layouts, real S3 and Spark, large sizes, and private jobs under faults, an `epsilon` or a window.

## Leads

Those marked † come from reading the code. The others were seen once or twice, and were not repeated.

- The total epsilon fell from 917 to 333, and stayed `complete`, when the site with the largest total left `private`. It also turned complete again after a second restore from one backup.
- A node that was down during `dataset delete` was ready with the rows, and still had them a minute later.
- A second `score` to a store exited with 0 without copying, perhaps from a revived draft. It did not recur in 27 tries.
- A `.npy` file of (user, item, rating) triples loads as a matrix of three columns.
- Jobs were refused, and did not wait, while a site's disks were full for a few seconds.
- A private cold job whose cost was accepted missed 13.5%, and stated 3.9%. Trends of 150 to 170 rows stated 1.3 to 10% for a true 0.15%.
- The receiver's ledger has only the rest of a message that was resumed, so its totals fall short.
- † A paused leader can write its backup's manifest after its successor has pruned that manifest's files.
- † A backup that hangs on the leader cannot be cancelled, and later ones wait behind it.
- † A lost staged file shows in no `status`, but fails every backup.
- † Over 4,000 lost batches may not match their checksum once erased users are purged from them. Notes of 0.11.0 skip the checks of order.
- † A draining keeper of a three-node site is not voted in again after a restart.
- † The first night after the change of the cron line is already sealed. An upgrade's `site restart` cannot be run at a site that is absent.
- † Lookups that alternate between two versions beyond a node's cache load one each time.

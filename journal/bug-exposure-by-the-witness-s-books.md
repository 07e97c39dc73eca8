# A restore still shortened a job's exposure, or called a total complete

**Found by** an independent, model-run test of [the earlier fixes](bug-two-refunds-after-a-restore.md), on real nodes.

| how it showed | cause | fix |
| --- | --- | --- |
| The witness had run `exposure separate` on a dataset with a window of 90 days. A forgotten job on another dataset then counted for 2 days at the restored site. | Only the witness's ledger gave the longest window. | The site's own ledger counts too. |
| All sites were restored. The second to resume called its total complete, and the manifests' epsilon fell from 908 to 385. | The first site's loss was settled by then, so it passed for a witness. | A site that was still recovering when it answered is no witness. |

**Cost.** A forgotten job can count for too long if the site had separated its datasets after the backup.

**Not tried.** A site that ran `exposure share` after its backup, while its witness keeps the datasets apart.

**Tests.** The last two in `tests/exposure/test_refunds.py`.

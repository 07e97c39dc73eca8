# Replaced machines acknowledged a load before they had asked anybody

**Found by** the author of [the first fix](bug-old-machines-came-back.md), who left it as a cost.

**How it showed.** A site's machines hung, and the site was restored on new ones. The old ones woke up, with working links, and acknowledged a batch. No version could ever have its rows.

**Cause.** Old machines learn of their fate when they tell another site of a change. An idle site tells nothing, and the acknowledgement did not wait for the telling. So the first load was lost however late it came.

**Options.**

| option | verdict |
| --- | --- |
| Ask once after each start | Machines that were paused or cut off do not start. |
| Wait for another site before every acknowledgement | It puts a round trip between sites into every batch. |
| Ask before the change | It adds traffic between sites, and delays an erasure's effect. |
| **Wait for the exchange that the change causes anyway, unless one has just ended** | Chosen. It sends nothing more. |

**Fix.** The endpoints that save rows, erasures, readmissions, seals or quarantines ask the leader before they answer. An answer from another site counts for 5 s, and a failed try for 15 s.
Both are longer than the gap between tries while rows keep arriving, so only the first change after a quiet time waits. Frozen machines also refuse the retry, which would otherwise find its receipt.

**Cost.** One call to the site's own leader for each such request. The first after a quiet time takes a round trip to the nearest site more, or 3.5 s at a site that is cut off.

**What stays open.** Old machines that [reach no site](limits-of-recovery.md), or have failed to in the last 15 s, still acknowledge loads. So do those that [hear from a site that has missed the restore](bug-old-machines-asked-the-wrong-site.md).
Until their first change, they also confirm the repeat of a load that they took before the disaster.

**Test.** The second in `tests/backup/test_replaced.py`. On real nodes that were paused during the restore, 0.9.0 acknowledged the batch, and this release refuses it.

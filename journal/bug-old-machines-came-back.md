# Replaced machines came back, and stopped every job

**Found by** two independent tests of the operator's tools.

**How it showed.** A site was restored on new machines, and resumed. Then the old ones booted. The live site recorded one false loss after another, and refused loads and jobs.
In another run, the old machines acknowledged a load, and knew of no loss.

**Cause.** Both had the site's keys. Whichever was behind found a loss, and raised its epoch above the other's.
Also, a gateway closed a site's connections from every other term than the newest caller's. So the two closed each other's, and the old machines never got an answer.

**Options.**

| option | verdict |
| --- | --- |
| Revoke the old keys in the restore | The new machines may use the same keys. |
| Compare the caller's address with the configuration | Relays, proxies and NAT change it. |
| An id that each new site log draws | Snapshots on new machines keep the id. |
| **Call the site back before believing a new epoch** | Chosen. It uses the addresses that the admins have configured, and no new message. |

**Fix.** If the site that answers has not offered that mark, the caller is told so, and freezes its tables as a restore does. `site restore` thaws them. A gateway now closes only the connections of earlier terms.

**Cost.** One more call for each loss and other site. The old machines still act as a site that is cut off until their first exchange, since a site must be able to load while it is cut off.
A load now [waits for that exchange](bug-old-machines-took-a-load.md).

**Test.** `tests/backup/test_replaced.py`.

# A node that was upgraded late kept other tables

**Found by** an independent test of upgrades.

**How it showed.** One of three nodes stayed on 0.10.0 for 4,200 entries. After its upgrade it was ready, and `status` was clean. But an export through it saved a readmitted user's erased lines.

**Cause.** It had applied entries without the fields that it did not know, and then made a checkpoint of the result.

## Stopping in time

| option | verdict |
| --- | --- |
| A new command for each change of meaning | That was the rule, and it was forgotten. |
| Forbid unknown fields in every struct | Released nodes do not, and old logs have fields that are gone. |
| **Each release logs its number first, in a table of its own** | Chosen. Every earlier release already stops at a table that it lacks. The number is the arithmetic's, which also decides when most nodes have the release. |
| **After that entry, encode each command again and compare** | Chosen too, for builds that share a number. Equal bytes end the check, and only others are searched for a dropped field. |

## Healing

Sites may have diverged already, and no node knows that it was the late one. So at that entry each node hashes its tables and votes. One that differs from the majority fetches a checkpoint, and is not ready until then. No node makes a checkpoint before it has passed, so every later one is fit to copy.

| option | verdict |
| --- | --- |
| Take the leader's tables | The late node may lead. |
| Have the leader install a checkpoint, as for an empty node | That drops the node's log, whose last entries may have committed on its word. |
| Break a tie between two nodes | Either may be the wrong one, so the site waits for the third. |
| Wait for a majority of equal votes, always | Harmless differences, such as the words of an old refusal, could stop a site for good. Once all have voted, the tables that most others share win. |

A late node's checkpoint may have been copied to most nodes before this release. Nothing shows that.
Rows that were saved through the late node stay, so the changelog says what to repeat.

**Cost.** Each release's first start hashes the tables once, on a thread, which took 3.6 s for 100,000 receipts on a busy machine. Each entry is encoded once more, which took a small one's decoding from 0.6 to 0.8 µs. A node of the old release stops counting as a keeper sooner.

**Tests.** `tests/sitelog/test_upgrading.py`.

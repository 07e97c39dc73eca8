# What no recovery can do

Each limit here has the same proof. Two histories leave the deciding node with the same bits, and the promises demand different answers. We looked for evidence that would tell them apart.

## All sites go back to snapshots of whole machines, and nobody says so

Every disk is then just as after a power cut at the snapshot's time. Refusing jobs after every power cut would break the promise that jobs resume by themselves.

| evidence | why not |
| --- | --- |
| A gap in the wall clocks | A long power cut has it too. |
| The hypervisor's generation id | It is absent on bare machines and in containers. |
| A later backup in the store | Now used: a site logs each manifest before it writes it, so one that it does not know opens a loss. Before, the next backup hid the better one. But nodes see the store only when a command names it, and there need be no later backup. |
| The loaders' receipts | A loader keeps no state, and the next one may start after the job. |

`site restore --in-place` is the evidence. `tests/backup/test_federation.py` shows the case, and `tests/backup/test_recovery.py` the part that a backup notices.

## A site that loses its disks while it is cut off forgets what it took meanwhile

Such a change was only ever on the lost disks. Take one history with it and one without: the other sites and the backup have the same bits in both, as an idle link carries nothing.
With heartbeats, the others would know that there was a cut, but not whether anything happened in it. The loss itself is reported, and stops jobs. Only the list of what to repeat is short.

An erasure therefore [is not acknowledged](notes.md) without a witness, though it takes effect. Rows are, because a cut-off site must go on saving them.
The same holds for the notes of what overlapped a full load, and for a snapshot of whole machines that is put back at a site that was cut off since it was taken. That one is not even a known loss, until `site restore --in-place` declares it.

A connected site's batches have a note within about a second, and do not wait for it. That is a choice, not a proof: it would put two round trips between sites into every batch.
Erasures of 0.4.0 and earlier have no digest of their keys, so no repeat could be recognised.

## Replaced machines that are cut off acknowledge loads

A restore on other machines changes nothing on the old ones. If those reach no other site, their disks and their network look just like those of a site that is only cut off, which must go on loading and serving.

| evidence | why not |
| --- | --- |
| A lease from the other sites | A site that is cut off for longer would take no rows. |
| A mark that the restore leaves in the store | Now used, for backups. Nodes see the store only when a command names it, and they keep no credentials. |
| The client | One with an old profile has never spoken to the new machines. |
| Handing the rows over afterwards | The old machines do not know the new addresses, and no row may pass through another site. |

So on their first contact they hand over [notes](notes.md) of those loads, which become a loss of the live site. If they never reach a site again, nothing can show that the loads existed.
`tests/backup/test_strays.py` has the cases.

## An erasure does not reach exported scores, or backups before they are pruned

Both lie outside the site: a folder of scores is on the client's machine, and nodes reach a store only during a command. Neither is promised. The manual promises that the site's own disks lose the rows,
that a store with nightly `--keep-days N` loses them N + 1 days later, and that every later run of `farspan score` lacks them.

## Every site loses its disks, and the last jobs' exposure is refunded

The backups are the same whether or not a job followed them. One job may ask for any allowance up to the limit, so the only charge that never refunds is the whole budget.
That would refuse every job after each such restore, until the admins renew the budget, which refunds far more. A charge for each night that has passed would be a guess that is too high or too low.
So the total epsilon is marked as incomplete. `tests/exposure/test_refunds.py` shows that.

## A deletion that waits for a site frees no disk

The absent site may have a model on the dataset, and then refuses. The admin may also withdraw. In both cases every row must still be there, and the waiting site cannot know that neither will happen.
Erasures and `rows expire` work meanwhile, and retiring the absent site ends the wait. `tests/known/test_restores.py` shows the case.

## More disks are lost than there are copies

Rows whose last copy is gone cannot be rebuilt, and the site reports that. `copies = 3` moves the limit by one disk.

`node recover` is the operator's word that the absent keepers are gone. If they are only cut off, they are still a majority, and to them the others look dead. A majority must go on, so nothing can stop them.
So the command [first asks the other sites](bug-a-recovery-split-a-site.md). If those do not reach the keepers either, nothing tells the two cases apart.

## All clocks jump, and stay there for a week

That is also what setting wrong clocks right looks like, and a window must then drop its old days. Any time limit only moves the case.
Deleting only once newer days have rows would need no clock, but an idle dataset would then keep its users' days for ever.
The monotonic clocks show that there was a jump, but not which side of it was right.

## A node that is cut off serves a deleted model, and misses a revocation

It sees the same silence when the other nodes are down, and pinned reads must go on then. A lease would end both.
`tests/known/test_versions.py` shows the case.

## A restored site that is cut off has no "latest"

Its readers may have had a later version, or there may have been none. "Latest" must not go back, so it answers `NotReady`, and serves versions by number. The manual says so where it promises reads during a cut.

It is the same while any one site is silent. A rollback takes effect at once and spreads as it can, so the restored site and the silent one may have been the only two that knew of it.
We considered acknowledging a rollback only at a majority, so that a majority's answers would do. But the site's own readers have had the older version from the first moment, and `rollback --here` must work while cut off.
So it waits for all, unless the model has had only one job, and there was nothing to choose from. The price is that a restore during another site's outage serves versions only by number.

## Two leftovers of upgrading from 0.4.0 or earlier

A site that missed an old deletion records a loss. Those releases asked for no agreement, so nothing shows whether its rows were meant for the deleted dataset or the next. One `site resume` ends it.
`tests/known/test_restores.py` shows the case.

An unfinished addition that other loads have followed cannot be run again. We tried retiring its stamp regardless, with a later addition to the same user and to another.
Before compaction, both results were right. After it, one lost an older entry, and the other counted a line twice.
So only the hours before the first compaction could be saved. That is possible, but not built, and the rerun is still refused with the way on.

## How undeclared restores are noticed

**Declare every restore from snapshots with `farspan site restore --in-place`.** farspan detects
most undeclared restores, but not all. It has three ways to do so:

- A site notices when most of its nodes start from copies of their folders, from a copy that was
  written over the old files, or from a snapshot of their data disk.
- Each site tells the others its position in its site log, so they notice if it goes back.
- `farspan site backup` notices if the store's newest backup is one that the site has forgotten.

The first way fails if the snapshot also restores the cache folders,
as a snapshot of a whole machine does, or if it is put on new machines without `$CACHE_DIRECTORY`.
To the site, that looks like a power cut. Its readers may then get an older version until the other
sites notice. `told_until_us` in `farspan site list --json` shows how far they have been told.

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

`site restore --in-place` is the evidence. `tests/known/test_sites.py` shows the case, and `tests/backup/test_recovery.py` the part that a backup notices.

## A restore forgets the erasures of a site's time cut off

Such an erasure was only ever on the lost disks. To have a trace elsewhere, the site would have to wait for another before it acknowledges, and so erase nobody while it is cut off.
This section once claimed the same for a connected site's last second. That was wrong, and [an erasure now waits](bug-an-erasure-in-the-last-second.md) for its note.
A declared restore does stop all jobs, and the operator's records have the rest. Erasures of 0.4.0 and earlier have no digest of their keys, so no repeat could be recognised.

Loads do not wait, and that is a choice, not a proof. It would put a round trip between sites into every batch. It would help only if whole machines go back, undeclared, to a snapshot after which nothing but that second's rows had changed.

## Replaced machines that are cut off acknowledge loads

A restore on other machines changes nothing on the old ones. If those reach no other site, their disks and their network look just like those of a site that is only cut off, which must go on loading.

| evidence | why not |
| --- | --- |
| A lease from the other sites | A site that is cut off for longer would take no rows and erase nobody. |
| A mark that the restore leaves in the store | Nodes see the store only when a command names it, and they keep no credentials. |
| The client | One with an old profile has never spoken to the new machines. |
| Handing the rows over afterwards | The old machines do not know the new addresses, no row may pass through another site, and they may never be connected again. |

On their first contact they could have the live site record a loss. That would save no row, and [stopping the live site](bug-old-machines-came-back.md) was the first bug here.
`tests/known/test_restores.py` shows the case.

## An erasure does not reach exported scores, or backups before they are pruned

Both lie outside the site: a folder of scores is on the client's machine, and nodes reach a store only during a command. Neither is promised. The manual promises that the site's own disks lose the rows,
that a store with nightly `--keep-days N` loses them N + 1 days later, and that every later run of `farspan score` lacks them.

## Every site loses its disks, and the last jobs' exposure is refunded

The backups are the same whether or not a job followed them. One job may ask for any allowance up to the limit, so the only charge that never refunds is the whole budget.
That would refuse every job after each such restore, until the admins renew the budget, which refunds far more. A charge for each night that has passed would be a guess that is too high or too low.
So the total epsilon is marked as incomplete. `tests/known/test_restores.py` shows this case, and the erasure of a site that is cut off.

## A deletion that waits for a site frees no disk

The absent site may have a model on the dataset, and then refuses. The admin may also withdraw. In both cases every row must still be there, and the waiting site cannot know that neither will happen.
Erasures and `rows expire` work meanwhile, and retiring the absent site ends the wait. `tests/known/test_restores.py` shows the case.

## More disks are lost than there are copies

Rows whose last copy is gone cannot be rebuilt, and the site reports that. `copies = 3` moves the limit by one disk.

`node recover` is the operator's word that the absent keepers are gone. If they are only cut off, they are still a majority, and to them the others look dead. A majority must go on, so nothing can stop them.
Asking another site first would make every election depend on the links between sites.

## All clocks jump, and stay there for a week

That is also what setting wrong clocks right looks like, and a window must then drop its old days. Any time limit only moves the case.
Deleting only once newer days have rows would need no clock, but an idle dataset would then keep its users' days for ever.
The monotonic clocks show that there was a jump, but not which side of it was right.

## A node that is cut off serves a deleted model, and misses a revocation

It sees the same silence when the other nodes are down, and pinned reads must go on then. A lease would end both.
`tests/known/test_versions.py` shows the case.

## A restored site that is cut off has no "latest"

Its readers may have had a later version, or there may have been none. "Latest" must not go back, so it answers `NotReady`, and serves versions by number. The manual says so where it promises reads during a cut.

## Two leftovers of upgrading from 0.4.0 or earlier

A site that missed an old deletion records a loss. Those releases asked for no agreement, so nothing shows whether its rows were meant for the deleted dataset or the next. One `site resume` ends it.
`tests/known/test_restores.py` shows the case.

An unfinished addition that other loads have followed cannot be run again. We tried retiring its stamp regardless, with a later addition to the same user and to another.
Before compaction, both results were right. After it, one lost an older entry, and the other counted a line twice.
So only the hours before the first compaction could be saved. That is possible, but not built, and the rerun is still refused with the way on.

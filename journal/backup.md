# Backup and restore are commands

## The problem

A backup was a copy of every node's data folder, taken at one instant by the operator's own tools. It held each row twice, was neither incremental nor encrypted,
and went back only to nodes of the same names. The site then had to guess that it had been restored, from inodes, extended attributes and a cache folder,
and dated the loss by wall clocks. Four of the README's known issues came from that: unnoticed restores, a late date, loaders that outlived a restore, and moves that counted as restores.

Unless a figure is given, the options below were weighed on paper and not built.

## Who reads and writes the store

| option | result |
| --- | --- |
| The client streams everything, as `pg_basebackup` does | It needs no shared folder. But a site of the target has about 1.6 TB in one copy, which would pass through one Python process, and an admin's profile would gain a way to read rows. |
| **Each holder uploads its own files** | Chosen. It grows with the site. A folder must be shared, which every backup proves with a probe file. |

The leader does the planning in memory, and the client repeats its request until it has ended. A new leader simply begins again, since files are stored under their digests.
So there is no progress to replicate, and no credential enters the log. A first draft planned on the event loop. For 250,000 files a restore's plan takes 2.9 CPU s, more than an election's
timeout of 1.5 s, so it moved to a thread.

## One moment, without stopping anything

One log entry pins the copies that the tables name, and the leader dumps all tables while it applies that entry. A cut's pin would not do, since compaction still replaces a pinned cut's files.

| way to pin | result |
| --- | --- |
| Sweep nothing during a backup | Every rewrite of a long backup stays on the disks. |
| Keep the copies of old epochs | It also keeps files that an erasure had retired just before the backup, and a node cannot tell those from the backup's. |
| **List the copies in a table** | Chosen. It adds about 55 bytes a file to checkpoints while a backup runs. |

An erasure does not depend on the leader to end a pin: each sweeper ignores a pin that is older than the last rewrite of erased rows. The leader sees the same entry, and cancels the backup.
Retrying by itself was rejected, since a rewrite replaces all files of the dataset, and the operator should know that the night's backup began again.

## The key

The tables hold the secret behind the site's noise, and the files hold its rows. The plain command must be safe, and its key must outlast every machine.

| option | result |
| --- | --- |
| A passphrase or key file as an option | Safe only for those who pass it, and one more thing to lose. |
| A key file that the first backup writes on the operator's machine | It is lost with that machine, unless the operator notices it. |
| A key in the admin's profile | Existing profiles lack it, and any admin could read rows. |
| **Seal each backup for the public keys of the authority and the nodes** | Chosen. Operators were always told to keep `keys/`, a backup needs no secret, and a profile opens nothing. |

A file's key derives from its digest and a secret in the site log. So unchanged files are shared between backups, while each manifest has a fresh key, and a node that has left
cannot read files that it never knew. Without the secret, the store would confirm a guess at a small file, such as the erasure of one key.
The cipher's tag is each file's checksum. The uploader has checked the digest, and the key depends on it, so a restore hashes nothing.

**Limits.** The certificates' keys now serve for both TLS signatures and HPKE. Anybody who has the public certificate and can write to the store can make a backup that the site would open.
A signature would need a trusted authority at the restore, which is what a site under a new authority lacks.

## Replacing the tables

Empty nodes do not stay empty: within a second they hear from the other sites that they were wiped, and copy datasets, models and versions. So "empty" means no loads or erasures of their own.

| option | result |
| --- | --- |
| Write data folders offline, as etcd does | A command on every machine, and nodes that must agree on a placement without talking. |
| Have the leader install a checkpoint | It makes a state committed that no quorum has. |
| Replace the tables and restart all nodes | A restart of a whole site waits for every keeper, so one dead node would stop the restore. |
| **Freeze the tables, stage the new ones through the log, and replace them in one entry** | Chosen. The leader's duties stop while the tables are frozen, and they are already written to begin afresh. |

Tables hold indices and times of the old log, such as how far each node has swept. Rewriting those would need to know every table, now and in later releases.
So the log skips past the backup's last index and time instead. The tables are stored as a checkpoint stores them, and so migrate as one does.

The first version recorded two losses, the wipe "from its beginning" and the restore, because the other sites handed the first one back. A restore now narrows the wipe's own record.

**Exposure** is paid again from what the other sites witnessed, as after any loss. Going back to an older backup at every site would still have refunded what the later backups knew,
so a restore takes in their books and revocations too. **Limit:** if every site loses its disks, no record is left of the jobs after the last backups.

**Erasures** that a later backup has are asked for at `site resume`, like those that [other sites remember](lost-erasures.md). A lone site would otherwise revive them without a word.

## Repeating what was lost

Lost loads are older than tonight's, so the order matters, and a scheduler may start tonight's at any time. The site used to guess which loads were repeats. Now it takes only those
that say `--replay` until it has resumed. It drops the backup's open loads, and a load's ticket is random, so a loader that outlives the restore is refused at its next batch.
A restore that only the safety net notices gets no such rule, since the earlier manual's steps must keep working there.

## Pruning

Backups are ordered by a serial number. One that is dated after a later one expires with that one, so a leap of the clocks cannot keep erased rows.
A nightly command also runs on a site that has just been wiped, and would in time prune every good backup. At first, a site with an unsettled loss only pruned none.
An independent, model-run check then showed that the plain restore took that empty backup, as the newest. A lone site, which records no loss when it is wiped, would have pruned too.
Now each manifest has a mark of the site's backup secret. A site that lacks that secret is refused while it has no rows or an unsettled loss.

## Copies of data folders

`node adopt` declares a move, and `site restore --in-place` a restore. The plan was that an undeclared copy refuses to start. That was dropped: one node that comes back from an old
copy must catch up without an operator, and restores by the earlier manual must keep working. So an undeclared copy still falls to [the safety net](bug-unnoticed-restores.md),
none of which could be deleted, and to which nothing was added. What did go is the inference that followed a restore: which loads are repeats, and when erasures were made.

**Limits.** An undeclared snapshot of whole machines looks like a power cut, if all sites share it. The time in a loss is by the site's clocks at the backup, and nothing in
a backup shows that they were wrong. So operators go by the loads that the site lists, and the time is only for the record.

## Speed

`python -m benchmarks.backup`, with three nodes on one disk of a busy 32-core machine. `cp` and `sync` write the same bytes, from files that are not in the page cache.

| step | written | three runs, s | `cp`, s | speed | nodes' CPU, s |
| --- | --- | --- | --- | --- | --- |
| first backup, load average 20 to 27 | 711 MB | 0.74, 0.75, 0.83 | 0.82, 0.95, 0.99 | 1.1 to 1.3 times | 1.5 to 1.6 |
| the same, load average 40 | 711 MB | 0.71, 0.69, 0.70 | 0.76, 0.69, 0.76 | 1.0 to 1.1 times | 1.4 to 1.7 |
| restore of two copies, load average 20 to 27 | 1,446 MB | 1.29, 1.02, 1.06 | 1.83, 1.54, 1.55 | 1.4 to 1.5 times | 2.7 to 4.6 |
| the same, load average 40 | 1,446 MB | 1.39, 1.96, 1.34 | 1.30, 1.44, 1.26 | 0.7 to 0.9 times | 3.5 to 4.7 |
| restore of 200 smaller files to five nodes | 1,191 MB | 1.02, 0.95, 0.96 | 1.63, 1.59, 1.55 | 1.6 to 1.7 times | 4.1 to 4.8 |
| backup after one more batch of 11.9 MB | 11.9 MB | 0.11 | | | |

Against `cp` of one copy, a restore has half of those speeds, since all nodes shared the disk here.
The goal was half of `cp`'s speed, and the first version met it, so nothing was tuned. Four threads a node overlap reads with syncs, and AES-GCM runs at 8.7 GB/s on one core.
Each holder fetches its own copy, so a restore reads the store twice. Passing copies between nodes would halve that, but an interrupted restore could then not tell what it had done.

**Tests.** `tests/backup/`. `tests/backup/stored/` has backups of earlier code, which every release must restore.

## The rules in full

[The manual](../docs/backup.md) has the common cases. These rules hold too.

### During a backup

| if this happens during a backup | then |
| --- | --- |
| A node dies, even the leader. | The nodes that have the other copies upload its files. |
| The command fails or is interrupted. | The next backup reuses the files that are already in the store. |
| Compaction replaces some files of rows. | The nodes keep the old files until the backup ends, so the rows may take up to twice their usual disk space. |
| An erasure has to remove rows from the disks. | The backup would keep them there, so it begins again. After four attempts for each of the site's datasets, the command exits with 75. |
| Another backup is running. | The command waits for its turn. |

The metric `farspan_backup_age_seconds` is the age of the data in the site's newest finished backup,
in whichever store. It is absent until the site has made one, and it does not change if that backup
is later deleted from the store.

### What pruning keeps

Old backups go before the new one is uploaded, so a full store is pruned too. Each backup also
aborts the unfinished uploads that killed nodes have left in the site's part of a bucket.

Four rules keep pruning from deleting a backup that you need:

- The newest backup always stays.
- If the site's clocks have jumped, a backup stays until it is N days old
  by the carried time, or until N later days have backups. While they are behind the carried time,
  that dates the names of new backups.
- A site deletes none between a restore and `site resume`.
- A site that was wiped, or has gone back to before its newest backup, refuses to make one that
  would hide the better ones. It makes them again once it is restored from the newest, or has
  resumed. A wiped site must also have new rows.

While a manifest cannot be read, the command says so, and keeps the files that it may need.

### Between a restore and its resumption

If all other sites that the backup knows have been retired, `site add` lets it hear the new ones.

If a dataset was deleted after the backup, the site drops it again when it hears of that, with any
loads and quarantines that you have replayed into it by then. `--reloaded` is refused until you have
sent those to the new dataset of that name. Step 2 leaves such a dataset out of its list if another
site is reachable. Otherwise step 4 tells you to run step 2 again, which then only prints a new list.

Rollbacks and promotions for all sites, and the `exposure` commands, exit with 75 until another site
has answered, since an earlier command that this site has forgotten could undo them.

`farspan rows erase --all-datasets` erases the keys from the datasets that the site has, but exits
with 75 until it has caught up, since others may come back. Run it again then.

Scoring and lookups also exit with 75 until step 4, since erased users may be back. After it,
`farspan score` may need `--current` until the next job has run.

The site copies newer datasets, models and versions from the other sites by itself. It also charges
its privacy budget again for what they saw it spend. If you choose an older backup,
the spending, the revocations and the audit lines in the later backups still count, and step 4 asks
for their erasures and loads too. If no site has one of their datasets, create that again first.

Loads and jobs that were unfinished at the backup are dropped. Days that have left the window are not asked for. A readmission during a loss gets its note only when the site resumes. `told_until_us` in `farspan site list --json` shows how far the other sites have been told.

A restore takes effect atomically, at its end, and survives the death of a node. While it runs, the
site changes nothing and does not talk to other sites. If the command is interrupted, the site stays
in that state until you run it again, and the nodes keep the files that they have already fetched.

| if the restore is refused because | what to do |
| --- | --- |
| The site already has loads or erasures. | Stop all nodes, empty their data folders, and start them again. |
| A file is missing or damaged. | Put the named file back from a copy of the store, or choose another backup. The site is still empty. |
| No key decrypts the backup. | See Keys. |
| A later release made the backup. | Install that release. Every release restores the backups of all earlier ones. |

### Replaced machines

A site is whoever answers at the addresses in the other sites' configuration. Machines that a
restore has replaced learn that as soon as they talk to a site that has met the new ones. From then
on they refuse every change, backup and request for "latest" with exit code 75, and `farspan status`
there says why.

So that they learn it in time, a site asks the others before it acknowledges a change or finishes a
backup, unless one has answered in the last 5 s. For "latest", an answer lasts a minute. It waits for
at most 3.5 s, and not at all for sites that have just failed to answer.

Old machines that reach no site cannot tell that from an ordinary cut:

| request | what they do |
| --- | --- |
| a load, batch or quarantine | They acknowledge it. Once they reach any site, it becomes a loss of the new machines, which stops jobs until you repeat it there and run `site resume`. |
| an erasure or readmission | They exit with 75. |
| a backup | They exit with 75, since the restore has left a mark in the store. |
| "latest" | They serve their last version. |

A restore that is only a trial leaves that mark too, unless it cannot write to the store. The site's
next backup removes it if every other site answers. Otherwise, as in a federation of one site, delete
the file that the refusal names.

A site that has just learnt of a loss from another acknowledges nothing, and cannot resume, until
some site has reached it at its configured addresses, or you have run `site restore`. So old machines
also refuse while the new ones are down.

The old machines' keys still work, so stop them, and revoke any that the new machines do not use.
To go back to them instead, stop the new machines, change every site's configuration back, and run
`farspan site restore --in-place`.

### A forked catalogue

An owner that knows of its loss adds no item until every site has answered. But one that was wiped, or
has gone back to an undeclared snapshot, knows nothing while it is cut off. It can then put items in
columns that already hold others, and jobs are refused. To repair that, run
`farspan dataset delete` at each site that `farspan status` names, which in this state drops only
that site's rows. Then load them again with `--replay`, and resume.

Erasures and quarantines stay in force. Until the repair is done, that site cannot delete the
dataset for the whole federation.

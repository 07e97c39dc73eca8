# One state for "this site has lost its past"

## The problem

Independent tests found five ways in which a restore brought an erased user back, one that lost an acknowledged load, and two that took "latest" back.
The fact that a site was recovering lived in three tables: a list of losses with the jobs, a flag with the rows, and the missing erasures with the notes, filed under one loss's time.
Each way into or out of a loss set only some of them.

## The state

A site is recovering exactly while its history has an open loss. All that it owes is in `Recovery`, in the same table, and the entry that settles the loss also settles that.
The rows' flag is derived: after every entry of the jobs table, it is set from the open loss, on every node at the same place in the log.

| option | why not |
| --- | --- |
| Propose a second entry for the flag on each path. | That was the bug. A crash between the two entries would also leave a gap. |
| Check the loss in the HTTP handler. | A node that lags, or a load that is already open, gets past it. |
| Let the rows' commands read the jobs table. | Old logs have loads that were acknowledged during a loss. They would be refused when applied again. |
| **Derive the flag, from one entry on that turns the new rules on.** | Chosen. |

## What is known of erasures only grows

Before, a site that had resumed replaced the other sites' notes with its own list. Any mistake in resuming so became permanent, and a site could tell nothing during a loss.
Now a witness never drops a note. It only moves one that the site tells in another order. The site remembers which notes it has settled, so an old witness causes no false alarm.

- Notes count by the dataset's name, since its id changes when a site joins. Those of a deleted dataset block nothing.
- All witnesses and later backups are merged into one order. Judged one by one, a witness that had missed the last erasure asked for the readmission before it to come last.
- The secret of the notes is sealed for the nodes' keys and the authority's, as a backup's key is, and the witnesses keep that too. So a wiped site names its erasures, and counting is gone.
- The limit of 10,000 notes is gone. A note has 144 bytes.

## Whose answer counts

A site that is empty may yet be restored, so a recovering site waits for it. Waiting until it has *resumed* would deadlock two restored sites, so a restored site's answer counts, and empty sites do not wait for each other.
For the cases that this leaves, a site that has ever had a loss asks again whenever another reports one, and a missing erasure then opens a new loss.

## What cannot be fixed

[Another entry](limits-of-recovery.md) has the evidence that we looked for.

- An erasure, a load or exposure of which no surviving disk and no backup has any trace: the site's last second, its time cut off, or all sites going back together. The state after the restore is bit for bit that of a site which never had it.
  Acknowledging erasures only once another site has the note would close the first two, but a cut-off site could then erase nobody.
- Nothing in an erasure without its old id shows whether it is a repeat, so [the site asks](bug-repeat-or-new-erasure.md).
- A node that is cut off cannot learn of a deletion or a revocation. It could only stop serving, and readers are promised that it does not.

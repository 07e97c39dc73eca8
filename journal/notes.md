# Every change leaves a note with the other sites

## The problem

The other sites remembered a site's erasures, but of its loads only how far its log had got. Three kinds of silent loss followed.

1. `site resume --reloaded` took the admin's word. It passed without the lost loads and quarantines, and later manifests said "reloaded".
2. A site that was cut off acknowledged an erasure. After a restore nothing asked for it, and the user was back.
3. Machines that a restore had replaced acknowledged loads, erasures and backups while they reached no site. The live site never heard of those.

Four modules also had their own loop to tell every site and retry, and a fifth was about to be needed.

## The rule

A change leaves an encrypted note with every other site. A site that has lost its past reads its notes back, and may call itself reloaded only once each has a counterpart.

`Teller` is the one loop. `Notes` keeps lists by topic, and sends each site what lies past its position. A topic gives two functions: where its list ends, and the notes between two positions.
Loads, batches, overlaps and settled changes are topics. Erasures use the loop, but keep their own table, since their notes stay for good and their order is woven across losses.
Marks and declarations keep their own loops: the first decides whether the machines were replaced, and the second stores each site's answer.

| choice | options | why |
| --- | --- | --- |
| Where a site keeps its own list | **Nowhere: it is read from the datasets' receipts,** or in a table of its own | A second table needs a second log entry for each change, or a change to every command. The stamps are positions already, and loads from before the upgrade get notes too. |
| When a note leaves | **After the mark that covers it,** or at once | It costs a second round trip. But a site that has lost a noted change then always finds the loss, replaced machines leave no note of what they refuse, and a stream of batches is told once a second. |
| Who waits | Everything, nothing, or **all but programs' batches** | A load is rare, so two round trips are cheap, and its last second is then covered. A batch takes milliseconds. |
| How many are kept | All, or **the newest 4,000 of each topic** | A note is 224 bytes, and a program may send millions of batches. Each note [points to the one before](proof-of-a-repeat.md#more-changes-than-notes), so the others still show. |
| The backup store as a witness | Rejected | Nodes reach it only during a command, and keep no credentials. A later backup does count when a restore reads it. But a restore in place reads none, so a backup cannot vouch for an erasure. |

The other sites now learn how many loads and batches a site takes. They knew when it took some, to the second.

## What counts as a repeat

[Only a change with the same effect does](proof-of-a-repeat.md). At first the same id counted with any lines, and a note that fitted nothing was passed over.

What a resumption has settled is told too. Without that, a site that is wiped twice is asked again for the loads that it gave up the first time.

## A dataset that only a later backup has

A note names its dataset by a hash of its name and id. A lone site that went back to an older backup lacked the dataset, its admin declared it again under a new id, and no note fitted.
So `--reloaded` passed without its loads, and it passed if the dataset was not declared at all.

| option | result |
| --- | --- |
| Hash the name alone | The loads of a deleted dataset would be asked of the next one of its name. |
| Restore the later declaration too | It needs the later catalogue's files, and a restore would no longer give the backup that was chosen. |
| **Keep the later declarations with the loss, and let the name stand for their ids** | Chosen. One that is known to be deleted asks for nothing, and one that is not declared is asked for. |

## An erasure without a witness

It takes effect, since the user must not wait for a link, and exits with 75. The same request succeeds once a site has the note.
We considered a field in the receipt instead. No released program reads it, so each would still take a forgettable erasure for done.

Notes used to follow the marks by comparing a change's stamp with the mark's time. Stamps can run ahead of the log, which only delayed a note then, but would now fail an erasure. So the leader notes each dataset's stamp as it offers a mark.

## Replaced machines

They cannot be stopped while they are cut off; see [the limits](limits-of-recovery.md). Their first answer from a site shows them a past that they lack, and they are frozen one exchange later. Between the two, they leave notes of all that they may have acknowledged.
That site passes the notes on to whoever answers at the configured addresses, at the latest before it takes that site's next mark, which every job needs. The live site opens a loss if it lacks any.

[Stopping the live site](bug-old-machines-came-back.md) was the first bug here, so a load that the old machines refused must not do that. Their leader knows when it last let an acknowledgement pass, and leaves out what came later. After an election it must assume that all was acknowledged.

A restore leaves an empty file in the store, which stops the old machines' backups. It stops nothing else, since a trial restore leaves the same file, and frozen machines could hand over no notes.

Idle old machines never asked anybody. A request for "latest" now has the leader ask, unless a site has answered within a minute. A timer would have sent bytes from idle sites for ever.

**Tests.** `tests/jobs/test_lost_loads.py` and `tests/backup/test_strays.py`.

# A lost change is settled only on proof

## The problem

An independent test of restores found seven ways in which `site resume --reloaded` passed, and the next version lacked acknowledged rows. Each was a place where a [note](notes.md) was dropped, skipped or taken for repeated without evidence.
It also found two sound restores that could never resume. An eighth way was known: notes beyond the newest 4,000 were simply gone.

## The rule

A note is settled by a change with the same effect, or by the admin's waiver. Until then every witness keeps it, and the list shows it with its options. A note that cannot be opened or placed is a loss.
`jobs/changes.py` makes the notes, `jobs/stand_ins.py` judges one dataset without any I/O, and `jobs/lost_changes.py` places the notes and words the list.

## What has the same effect

| question | options | why |
| --- | --- | --- |
| Other lines under the old id | Always, never, or **only files with fewer users, by at most the number of keys that were erased since** | "Always" let a wrong file pass. "Never" would refuse an operator who has purged erased users from old exports, as many must. This is the one case that is no proof: the fingerprint of the purged lines cannot be worked out. |
| The order of loads | Trust the admin, or **demand it unless both are additions** | A note names no key, so two loads may always share a user. Sending a replacing load again is harmless. |
| The order of batches | Demand it, or **only against full loads** | Programs send them on many threads, so the admin's records do not have the log's order. No such restore could pass. |
| Erased users | Compare the counts of rows, or **replay the erasures and readmissions in both orders** | An erasure may be repeated early, which changes the counts and not the rows. And a load that is repeated after a later readmission has the same counts, but brings erased lines back. The counts only acquit where one order bars more keys than the other. |
| When a new export covers a change | After the loss began, only after the note arrived, or **also if it is later by both sites' median clocks** | The first was the bug. The second would ask for a load that replaced machines took before the export, whose repeat would undo newer rows. |
| Comparing the rows themselves | Rejected | A digest of all rows would have to read the old row at every replacement. |

## More changes than notes

| option | result |
| --- | --- |
| Keep every note | 224 MB in each witness's site log for a million batches. |
| Report that some are gone | Not silent, but a program with over 8,000 batches a day could only ever accept a loss. |
| A summary for each 1,000 changes | A backup falls inside one, and concurrent repeats cross their borders. |
| **Each note points to its predecessor, and has a sum over all so far** | Chosen. A pointer to a stamp that the site neither has nor knows is a gap. It is closed once the site's own sum equals that of a later note, in whatever order the changes came. |

The sum of batches is a field of the ledger, since receipts are forgotten. Those of loads and quarantines are worked out from what still counts, so repeating only a correction gives the same.
A busy dataset could push all of a quiet one's notes out, so the newest of each is told again after every 2,000.

Settled changes used to be told as whole notes. They are now three or four numbers each, 22 to a note, and each telling replaces the last. So a change that was given up, and later came back with a backup, counts again.

## What the test against a twin found

`tests/campaign/replays.py` sends the same random changes to a site and to a twin. It repeats only what the list asks for, with only the listed options, and then compares every user's scores. It found these in the first version of the rule:

- After a second loss, erasures had the stamps of their first making, and loads those of their repeats, so the list put a load after an erasure that it had preceded.
  The highest stamp of an erasure's repeats failed when a leader's clock was behind, and the last one when a later restore went back to a past with the first.
  Only the order beside a readmission matters, so each erasure is now kept between its readmissions, whose notes are of the loads' own past.
- The repeat of a full load passed for a new export once its note was settled, and so covered what replaced machines had taken before it. A settled full load is now also known by its lines.
- Of equal readmissions only the last was asked for, though a load between them depends on the first. Then one from before the backup stood in for that.
- A lifted quarantine needed no repeat after a restore to before it, and was settled. The next restore took a backup in which it stood. The site now carries such notes on as its own.
- Stamps do not order two pasts. After a leap both count up from the same time in small steps, and can meet. So a change is known by its stamp together with its id and lines.

It also found two older bugs. The lists of erasures from witnesses and backups were merged by their stamps, so after a wrong clock a readmission could follow an erasure that it had preceded. A note now keeps the place that the longest list gives it.
And if a later backup had been made under a leader whose clock was ahead, the first backup after the resumption took it for a forgotten one, and opened another loss. A restore now records the later backups that it has read.

After the fixes, seed 3 ran 20 steps with 345 changes, 675 repeats and 21 comparisons, and seed 5 ran 12 with 182, 240 and 12. Both always had the twin's rows. In seed 3 a snapshot from before a backup under a fast clock was recorded as two losses. That is a known issue, so the campaign resumes again and counts it.

## What a second test of restores found

An independent test of the first version showed six more ways on real nodes.

| what passed, or was refused for ever | now |
| --- | --- |
| A full load was taken back, and the rows that it had dropped came back with the backup. | The empty correction is asked for while its day has older rows. |
| Any correction passed for a lost load, and `nightly` always corrects. | Only one from before the loss was found does. |
| A load was repeated before an erasure that it had followed, with equal counts. | Counts excuse no erasure that follows only one of the two. |
| A purged full load without an id, or the backup's own export, passed for a new export. | The first is a repeat, and the second is nothing. |
| A quarantine's repeat passed though it was lifted again. | Only each key's last state counts. The site repeats that of an erased key by itself, since she may be readmitted. |
| A batch whose only user was purged could not be repeated. | An empty batch or load under its id counts. |

## Cost

A note grew from 144 to 224 bytes. A site that has ever had a loss reads its notes again whenever another site has had one. A readmission waits for one more note.

**Tests.** `tests/jobs/test_proofs.py`, `tests/backup/test_strays.py` and `tests/campaign/test_replays_campaign.py`.

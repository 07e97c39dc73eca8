# A load is declared, and commits at once

## The problem

Up to 0.4.0 a load's batches counted one by one, and a load without an id was recognised from samples of its lines, hashes of its files and their
paths. Most known ways to lose or double rows came from that. Each fix added a guess, and `rows/` grew from 3,300 to 9,000 lines. A half-done load
needed guards at every batch, held seals, and a correction that read the dataset and wrote the old rows back.

The site cannot know whether the same lines are a retry or a second addition. Its caller can. Delta Lake and etcd ask the caller too.

## The rule

A job sees all of a load or none. The same id with the same lines loads once, other lines need `--correct`, and an addition needs an id.
`BeginLoad` records the fingerprint and the bounds. `StageBatch` names a stored file that no cut reads. `CommitLoad` gives all files one stamp.
No file changes its format, since a batch's stamp was only ever in the log.

A beginning has a random ticket, and not the index of its entry: a restored log uses its indexes again, and a loader that outlived the restore
could then stage into another load.

## The commit is the acknowledgement

The first version refused a commit only for batches with no copy left. An independent, model-run check then destroyed one node between staging and commit,
and the load was acknowledged with 15 of 18 batches on one machine. A batch's receipt used to follow its copies within milliseconds, but a load can stay open for hours.

So the commit asks each holder which copies it has, since the log may not know yet of a dead node or an emptied disk, and sends back the batches that are short.
Copying them again inside the site would spare the loader that, but a large load's commit would then outlast its request.

## Where a staged batch lies

| option | result |
| --- | --- |
| Files that span all slots, as before | A shard asks every file for a page. An erasure cannot tell which staged files may have its key. |
| **The loader splits by the store's key hash, and a file spans only its batch's slots** | Chosen. A shard or a key touches only the files over it. |

That is also the layout in which a night's changes can be merged into folded rows range by range, so the data folder need not change again for it.
The price is that a load of an earlier release with several batches can no longer repair a lost file, since its rerun splits elsewhere.

## Corrections without a window

| option | result |
| --- | --- |
| Read the dataset and write the older rows back, as before | 111 lines, many steps, and jobs saw the state between them. It could not take an addition back. |
| Retire the load's files | It ends when they are joined or compacted, which for a small load can be within seconds. |
| **Retire the load's stamp** | Chosen. A reader skips records with that stamp, wherever compaction has moved them. |

Compaction keeps a fence before the newest named load, so a correction has no time limit. It keeps a retired stamp between two fences while a cut
reads it, and then drops its records. Erasure records are never skipped: an earlier release's load has a range of stamps, and an erasure may lie in it.
Only the newest writer can be corrected, since later additions would be summed with rows that are no longer there.
With a window, a correction replaces its day, as before.

## Full loads

A full load drops what is older than its beginning, so an event that arrives while it runs is kept. Compaction has a fence there from the beginning on.
By that rule alone, two full loads that overlap would leave the union of their rows, which neither caller meant. Dropping up to the other's commit
would lose the events in between. So the first to commit drops the other, which must begin again.

## Seals

A label needed a list of half-done loads, handed on from load to correction. Now it counts unless an open load holds it. The operator's `rows seal` ends
a hold, and so does a load that sets all the same rows. A load that is dropped for being idle takes its label's seal with it.

The first version let any commit for the label end all holds, so that a dead load could not keep a job waiting. An independent, model-run check showed the
price: with two loaders a night, of which one died, a job that waited for their label took 20 of 120 rows. A wait is the lesser fault.

## A day outside the window

The first version refused by the site's own clocks. The fault campaign then lost a night: one site's clocks had leapt 30 days, and its loader gave up on
exit code 2. Believing every recent leap would instead take useless days whenever all clocks are set. So a day that looks too old is put to the other sites,
and is refused only if it is too old for every site's clocks and every unfinished job. While a site is silent, this one's time counts, less its leap.
The check is at the beginning only, so that a load does not fail at midnight.

## 250,000 batches

The largest planned load stages about 250,000 files at a site, and all of them are in every checkpoint of its log. `python -m benchmarks.staged_load` stages
that many batches of one row at three real nodes, kills all three at 99%, and resumes. It ran once, with the data in memory (tmpfs), on 32 cores that
other work kept at a load of 30 to 55.

| step | measured |
| --- | --- |
| Staging | 146 batches a second at first and 102 at the end. The longest took 3.0 s, and the leader never changed. |
| The last checkpoint, of 245,508 files | 50.7 MB, encoded in 0.13 CPU seconds. A node writes one every 4,096 entries. |
| Starting all nodes again | 5.4 s |
| Beginning again | 0.10 s. It asked for just the 2,500 batches that were not staged. |
| The commit | 2.9 s, of which about 2 s is the entry itself, on each node's event loop. Checkpoints then have about 100 MB. |

The checkpoint was expected to be the problem, and was not. Two other things were.

- **Passes over all files.** Each node swept its folder every second while the log moved. In a first run, staging had fallen from 153 to 107 a second by
  50,000 files. The pause between passes now grows with the number of files, and that run's successor still had 146 there.
- **Counting an erasure's keys.** After the commit, an erasure of ten keys took 7.6 s and did not give the count of ten, as the count has 4 s. It had prepared
  a read of every file between the first key and the last. It now picks the files over its keys first, which took 0.27 CPU seconds on a table with 250,000
  files, of which one was real.

A second run, on 8391cb7 with the data on a disk and eight senders, passed every check. It staged 85 to 97 batches a second throughout, on an equally busy machine.
Starting again took 5.1 s, and beginning again 0.12 s. The commit, which by then asked the holders for their files, took 9.9 s, and the erasure 0.31 s.

## Checks

`rows/table/invariants.py` says what holds of the table, and tests check it after every entry. `tests/rows/test_table.py` applies random entries, each also
twice and to a copy that has been through a checkpoint, against a plain model. `test_history.py` does so with real files, compaction and pinned cuts.

One wrong guess: a rerun of committed lines was first taken for no change at all. But it says that those lines are the newest, and a slower run that had
read a bad export earlier then corrected it. A rerun now counts as its id's latest run.

## Limits

- Nothing tells a second addition of the same lines under a new id from a mistake. That is the caller's word.
- If both copies of a merged file are lost, and a corrected load went into it, no rerun repairs it, since nobody has the first lines.
  A backup or a full load does.

## The code that guessed

Declared loads, erasures and deletions removed 2,150 lines of inference from `rows/`, `inputs/`, `client/` and `jobs/`, against 23cf76c.

| what went | lines |
| --- | --- |
| 17 whole files: 624 lines in `rows/`, 505 in `jobs/`, 303 in `client/` and 251 in `inputs/` | 1,683 |
| Dating lines by a Delta log, in `inputs/delta.py` and `entries.py` (net) | 198 |
| Recognising a load from samples, and leaving out old lines, in `inputs/staging.py`, `fingerprint.py` and `client/loading.py` (net) | 269 |

Another 1,444 lines left the live code for `rows/legacy/`. The four packages still grew by 1,788 lines, since they gained staged loads, readmission, zones, scores and the upgrade.

## The rules in full

[The manual](../docs/loading.md) has the common cases. These rules hold too.

### Order

Without times, an addition is refused after an export of its own day. Nothing is read from ids or file names. A load without an id still resumes an open load of the same lines.

A batch's `as_of` protects only its own
users: an older export or batch is refused if it would replace one of their rows, or if it is a full
load. If the next export should replace what a batch has saved, leave out `as_of`. A batch that adds
is refused if its `as_of` is before the day of an export that has replaced rows.

Additions may come in any order among themselves. A load without `--as-of`, or with `--any-day`,
counts when it commits. A date after tomorrow stops no other load.

Different lines under the id of a load that is still open replace it. A committed load without an id
is new each time. Overlapping exports can replace each other with `--op replace`, with `--day-column`
and `--full`, or with one id and `--correct`.

### Windows, full loads and new items

A load's day must match any dated folder in its path, such as `day=2027-01-04`, unless you pass
`--any-day`. A full load's commit stops any other open full load of that day.

The tenth that a full load or a correction may drop is that of the site's users, or with a window, of
those in its days. A correction without any lines withdraws the original, and is not refused for
that. A Delta log shows that its table is whole only if its commits count their files, and one
partition of it counts as one file. A manifest or `-of-00008` speaks only for a load of one folder.
A file that is named is numbered like a part if it has a job's name, such as `part-3`, or ends like `plays_3`.
The only file of a folder is if its name has any number but a date.

While a file of rows is lost, the largest load that still counts says how many users there were.

A correction is judged by how many users fewer it has in each day, so one that only mends keys needs no option.
If it is one file, it may also take back a tenth, and any day of a history. A full correction drops
users without an option only if it is one file, and has no fewer users than before.

Erased users' lines never add an item. If the dataset's owner is down, a load with new items still
commits. They are added when the owner is back, and a job that waits for the owner includes them.

### Refused corrections

| dataset | the correction is refused if | what to do |
| --- | --- | --- |
| with a window | another load or batch has put rows into the same day, unless it corrects an addition as described below | Load all rows of that day with `--full` and a new id. |
| without a window | another load or batch has followed the original | Load the right rows under a new id. |
| without a window | the original had `--full`, and another load or batch was saved while it was open | Load the right rows under a new id. |
| either | the original had `--full`, and the correction does not, unless it only empties a day | Pass `--full`, with every row that should be there. |

An addition can be corrected in a day that it shares, as consecutive nights do with `--day-column`.
Only additions may have followed it in that day. Once eight further loads have, it may be too late,
because compaction then sums its rows with theirs.

A refused correction changes no row, and keeps no label from counting. If an earlier run
of it has died, that run still does, until you use `rows seal` or run it with the saved lines.
These rules also hold if the original had no rows, with one
exception: in a window, its correction may then share the day, if it is not `--full` and none of its
users has a row there. An addition may even share users, if others have only added to the day since.

If another run with the same id begins while a correction is reading its files, that run may have
newer files. The correction then exits with 75, so that you run it again.

In a dataset without a window, the rows that were replaced by the newest load with an `--id` stay on
disk, so that it can be corrected. They go with the next load, or when they are erased.

### Labels of dropped loads

A load that was dropped keeps its label unsealed too, whether it was idle, a full load stopped it,
or the site was restored. Run it again under its id. Another load with the same `--seal` stands in
for it only in two cases: both are a `replace` of the same lines, or the new one is a later full
load and the first can no longer commit.

### Histories

Text such as `01/05/2027` is ambiguous, and is refused. So are float32 and text such as
`2.027e+07`, which may be rounded. Lines from before the window are kept if an unfinished job still
reads their day.

- All days commit together. If one of them is refused, none changes. `rows loads` lists each day
  under the id `ID@DAY`. If a separate load has taken that id, the history is refused.
- With `--correct`, a day that is no longer in the table loses its lines. Each day whose lines have
  changed must meet the rules for corrections.
- An id that was loaded with `--day` cannot be used with `--day-column`, nor the other way round.

### Keys of matrices

In a dataset with a window, only the load's own day is checked, and equal keys on different days are
the same user. Every key is checked, also against a table's numeric ids. If a correction or a later
export has more rows than the matrices before it, its further keys must be new.

The rows of several matrices in one load are numbered on from one file to the next, so the files'
order matters. A load in which `part-10` comes before `part-2` is refused.

A repeat, a correction, a full load or an addition needs neither `--key-prefix` nor `--same-users`.
Matrices of different days, or with different `--as-of` dates, count as the same users, except that
`nightly` needs `--same-users` in a dataset without a window.

### Replayed full loads

A replayed full load keeps the loads and batches that were saved while its original was open, if you
repeat them under their ids. The other sites remember which those were, whether a full load that was
open at the backup was dropped, and whether a correction followed a readmission. A replay that
depends on this exits with 75 until all of them answer, or one that has never lost its past. They
know nothing of a full load that committed in the site's last second, while it was cut off, or
before release 0.9.0, nor if they have all gone back to before it. Repeat such a load before those
that overlapped it.

### Full disks and lost files

Each node keeps a reserve of disk space. On a full disk, it uses that reserve for an erasure, a
deletion or an expiring day, or when it cannot otherwise join the
site log. The log's routine writes get only half of it. The node then
accepts no rows and stores nothing for jobs until it has the reserve back.

To repair a lost file of a corrected load, run its correction. Jobs with a cut from before that are then refused, as are the jobs that were waiting if the repair is a full load.

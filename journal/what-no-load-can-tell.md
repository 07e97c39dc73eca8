# Two mistakes that no site can recognise

## Old lines in a returning user's export

Ann has the line `ann,a,1`, is erased, and is readmitted from Monday. Monday's export has `ann,a,1` and `ann,b,1`. Either the source has kept her old line,
or she has played `a` again. The site gets the same requests in both cases, and the right rows differ. So every rule is wrong in one of them.

| considered | result |
| --- | --- |
| Keep a hash of each erased entry, and leave out its matches | It is wrong in the second case. Items are few, so the hashes would also reveal the erased row, which must be off every disk within a day. |
| Take a returning user only from additions | An addition can have old lines too. A site with nightly exports would never get her back. |
| Date each line | That is `--day-column`, which already leaves out her old lines. It needs a column that this export lacks. |

The case stays in `tests/known/test_loads.py`.

## Lines that are added twice

Two additions of equal lines under two ids are a mistake, or two equal hours. Likewise, a folder to which Spark appended twice has the same lines as a log
in which each event happened twice. Again the requests are equal, and the right rows are not. [Guessing from samples](declared-loader.md) refused sound loads.

One case can be told, since the caller has declared more. `--as-of` names an export by its date, so equal lines with an equal date are that export.
The site now refuses to add it under a second id, unless it has `--any-day`. The test is in `tests/inputs/test_repeats.py`.

The first version failed an older test: after a readmission, a new id is the documented way to bring in lines that were erased. So the rule looks only at loads
since the last readmission. An independent review found the same for a `replace`. The rule does not cover `--day`, which dates events and not an export.

## A second look: could the doubtful cases be refused?

Equal requests rule out a right answer, but not a refusal. A refusal is a fix if ordinary use never meets it.

| refuse | result |
| --- | --- |
| Each load without `--day-column` that has a readmitted user | That is every night after every readmission. The remedy could only be to say that her old lines are gone, which `--from` has said. |
| A load with the fingerprint of one from before her erasure | The doubtful export has her new lines, and other users' too, so its fingerprint is new. |
| A row that contains her erased one | Whatever tests this for any row also gives the erased row away: start from all items, and take out one at a time. Salts and keys do not help, as the site has them. |
| Equal lines for one day | Two quiet minutes of a feed are equal. A scheduler would not repeat the second, and its lines would be lost. |
| The same file without any date | The released manual gives a new id as the way to add a file again. |
| **Equal lines for one day, from the same unchanged files** | [Chosen](bug-one-file-added-twice-to-a-day.md). Two equal hours are two files, or one that was written twice. |

So the argument holds for readmissions. For additions it had overlooked that the loader knows more than its requests say.

## A part too few, or some lines twice

[The rules for nights](declared-nights.md) left five cases. In each, a sound export exists that has the same files and makes the same requests to a site in the
same state. So a site that refuses the mistake refuses the sound export too. The question is only how ordinary that one is, and what the caller could declare.

| the mistake | the sound export that equals it | what settles it |
| --- | --- | --- |
| One part of twenty is lost | A twentieth of the users have left, and the job wrote 19 parts. Any night of a full export drops some users. | `--parts 20`, or a manifest |
| The last part is lost with its `.crc` | Spark wrote one part fewer. Each checksum file speaks of its own part alone. | The same |
| An addition repeats half of another | Those users have played those items again. A returning user does that every day. | A load that replaces, or one id with `--correct` |
| `ingest --op replace` puts a day's lines into a second day | A program fills several days from one table, as released ones do. The caller has named the day. | `nightly`, which declares that each day has its own export |
| A late addition follows the full load of its day | The addition has what the export missed. | Load that day's export again, with `--full` |

A lost part that is not the last does leave a trace beside checksums: a gap in the numbers. We had rejected gaps as a reason to refuse, since a job may skip a task
without rows. But they can take the checksums' word away. A gap then costs a sound export `--allow-drop`, and only on a night that drops over a tenth of the users.

| considered | result |
| --- | --- |
| **`--parts N`** | Chosen. A job's number of output files is usually a setting, so it fits into a cron line. It also covers first loads and additions, which drop nobody. It only ever refuses: one declared part would otherwise vouch for a cut file. |
| A declared number of lines | It changes every night, so it needs a side file, and a manifest is that already. |
| Compare the number of files with the last load's | Spark's adaptive execution picks it by the data's size, so it would refuse ordinary nights. |
| Let checksums vouch for nothing | It would catch a last part of over a tenth of the users. But it refuses every Spark export that shrinks by as much, and a lost `.crc` is rare: copies lose the hidden files all together, or keep them. |
| Refuse an addition whose lines mostly are in the last one | It needs a stored sketch of each load, and a threshold. [Samples](declared-loader.md) refused sound loads. |

`tests/inputs/test_missing_parts.py` and `test_overlapping_exports.py` run the operator's steps.

## What remains

The last two mistakes of that table, and Spark's second append, [are now refused](judging-loads.md), with an option for the sound case. So is a lost part
that would drop a user. In each case below, both histories have the same files, commands and stored state, and need different rows. Refusing both would refuse everyday use.

| one history | the other | what settles it |
| --- | --- | --- |
| An addition, a first load or a `replace` has 19 bare parts, as the twentieth was lost or has yet to come. | Its job wrote 19. | A manifest, or `--parts` |
| With `--assume-whole`, a full export lacks 5% of the users, as a part was lost. | They have left. | The same |
| A folder has only `plays.parquet`, as a small `more.parquet` was lost. | The export is that file, and a few users have left. | The same |
| A correction of bare files has lost one part, and gained a late one. | It mends the keys of as many users. | The same |
| Tuesday's addition repeats half of Monday's, or all of it and one late line. | Those users played those items again. | Ids of events, or loads that replace |
| DuckDB ran twice, and dealt the lines into other files. | It ran once, on a log in which each event happened twice. | An empty folder for each run |
| `Miles Davis\|John Coltrane` is one user's list, and neither name occurs elsewhere. | It is the title of a record that one user has played. | One item on each line. Unless the site is open, the name stays there until a second user has it. |
| Two users have that same list. | Two users have played that record. | The same |
| A loader of 0.10.0 seals a night whose export is absent, or adds a name that one user has. | An operator runs `rows seal --if-whole` or `dataset extend`, which send the same requests. | Upgrading the loader |
| A loader before 0.8.0 makes a full load of files that lack a part. | A program stages a whole full load by the HTTP API. Neither sends a checksum. | The same |

An erased user still counts for a new item. That one is a choice: the site's log is the same whether she had the name or another user with her tag, but the stored rows differ.
Reading them would cost a pass over all rows on most nights. The name then has had two users, which is what the manual promises.

## Other cases in which the evidence is gone

| case | why the site cannot decide |
| --- | --- |
| A replayed full load whose overlap no site has a note of | The backup, the notes and the replayed requests are the same as if the other load had come first. To always have a note, a full load would have to wait for another site, which a site that is cut off cannot do. Even that fails if all sites are restored. |
| A replay with files that have changed since | Say a night left a user out, she was readmitted, and a correction brought her in. If both runs are replayed with the corrected files, the second is a plain rerun, which must not bring her in. |
| [An old batch of fractions](bug-old-sums-in-another-order.md) in another order | Once its rows are folded, only a hash of one order's bytes is left. Accepting it unseen would acknowledge other content too, so it is refused. |

[An unfinished addition of 0.4.0](upgrading-the-rows-table.md) is different, since a fix is possible. Its batches could
be retired until compaction sums them with the later ones, but that is soon. After that, the loader would have to split
its lines by the old hash, and search for the bounds that the upgrade has dropped. Neither was built. The rerun is
refused with the way on, and no line counts twice.

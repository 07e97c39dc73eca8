# Four mishaps of a nightly export, and one declared rule for each

## The problem

An export can be late, absent, short of a part, or sent twice. In 0.10.0 each of these could change a version with exit code 0.

| mishap | what decided in 0.10.0 | how it failed |
| --- | --- | --- |
| late | A parser of names, with months, weekdays, "pm" and the turn of a year. | `day-360` after `day-002` replaced newer rows. A late addition counted twice, even with dates. Sound series were refused. |
| absent | A search for signs that the folder had another layout. | Without such a sign, the night was sealed with a note, and the version lacked that site's day. |
| short of a part | Traces of a cut, such as a last line without an end. | A part that is gone leaves none, so `--full` dropped its users beside `_SUCCESS`. |
| sent twice | The same `--as-of`, or the same path, size and inode on the same day. | A copy, a link to yesterday, or an id that was 100,000 loads old counted twice. |

The parser had been mended five times: for [late Mondays](bug-late-monday-of-the-same-week.md), [other series](bug-late-night-of-another-series.md),
[other spellings](bug-late-night-of-another-spelling.md), [the next cycle](bug-late-night-passed-for-the-next-cycle.md) and [additions](bug-nights-among-additions.md).
Seven tests of it were still expected to fail. [An earlier entry](what-no-load-can-tell.md) shows why that could not end: two situations give the same request, and need
different rows. Only the caller knows which it is. So the site now refuses the doubtful request, and the refusal names the option that settles it.

## Order

Only a date or a time orders loads: `--as-of`, or a night whose whole name is one. An export must not precede the newest load, and the newest replacing export must precede an
addition. A date without a time stands for any moment of its day, so one relation, `AsOf.precedes`, serves both.

| option | result |
| --- | --- |
| Ask for a date only once another night is there | Then the first nights have no date, and no later one can be compared with them. |
| Ask for a date only of nights that replace | A late full night would drop the undated additions that followed it. |
| Read a date anywhere in the name | `20251201-20260105` has two, and `2026-01-05-2` would pass for its own day's first export. |
| Dates without times | Hourly exports would have no order. 0.10.0 ordered them by name, so this would have been a step back. |
| Accept an addition of the export's own day | The export may have its lines. It is refused, and times on both settle it. |
| Refuse a program's batch of that day too | A batch has no time, and a feed with today's date would stop after each export. So only earlier days are refused. |
| Check the name in the command, before the files are read | It was built first. It refused reruns of nights that 0.10.0 had loaded, and nights without lines, which need no order. The site checks it now. |

## An absent night

The command exits with 75, and seals nothing, so the job waits. `--allow-empty` or a lone `_SUCCESS` declares the night empty. It does not use the four minutes of retries that
an unavailable site gets, since exports are late by hours. The Airflow and Kubernetes files retry for an hour.

The declaration is a load without lines, which seals the label. A cut is marked if its label has only such loads, and the manifest lists those sites in `empty_sites`. A flag on the
seal was the other option. It would have had to be cleared wherever a late export or a correction moves the seal. The empty load does not take the night's id: the late export
would then be a correction, which is refused once any other load has followed.

The search for other layouts shrank to three facts that are errors in any case: a table's log, a partition, or a data file with the night's name.

## Missing parts

A full load of files counts the stored users that it lacks, before it begins. Over a tenth needs `--allow-drop`, unless its one folder lists its files. The tenth is a choice, not a fit.
It catches one lost part of up to nine equal ones.

| option | result |
| --- | --- |
| Trust `_SUCCESS` | It is written once, and then copied in no order with the parts. |
| Refuse gaps in the parts' numbers | A lost last part leaves no gap, and a job may leave out a task that had no rows. |
| Let `.crc` files vouch for a tree | A lost partition takes its checksums along. They vouch only for the folder that is named. |
| Put the tenth in the place of the older rule for cut files | A file with a trace of a cut could then drop 9% of the users, where it may drop none. Both stay. |
| Leave corrections out | Every rerun of `nightly` is one, so a rerun on a half-copied folder would take its rows back. |
| Count a correction's dropped users as a full load's | Correcting wrong keys would need the option. A lost part makes a load smaller, so a correction is judged by how much it shrinks. |

In a window the users are those of the load's days. One day of 90 is rarely a tenth of the site, so the rule would otherwise not apply there. I first judged each day of a history by itself.
That refused a correction which only moved lines across midnight, so its days now count together.

**Cost.** Each full load or correction of files reads the rows that it may drop once, at the site. That was not timed.

**What stayed open,** until [the next rules](judging-loads.md). A smaller loss loads, and so does a first load that only lacks lines, since neither can be told from a quiet day. The same holds for a last part that is lost together with its
`.crc`, and for a whole day that a corrected history lacks. [`--parts`](what-no-load-can-tell.md#a-part-too-few-or-some-lines-twice) lets the caller rule out a lost file.

## Repeats

An addition with the two fingerprints of an earlier one needs `--again`, whatever its files, date or day. The old rule stood back after a `replace` or a readmission. But a later export has those
lines too, and adding a whole file again for one readmitted user doubles all others. Only a day that has expired too early is still exempt.

I had read "addition" as `--op add`. But the documented cron line replaces, in a window, where a row is the sum of its days. So a stale link doubles yesterday there too, and a night is
compared with the other days whatever its op. `ingest --day` with `replace` is not, since programs do fill several days from one table. A history is compared day by day, since its lines state their days.

Loads beyond the last 100,000 leave two to four traces of 32 bytes among [those of batches](bug-forgotten-receipts.md), and move into the same archive files. A rerun gets the first run's counts.
Such a load cannot be corrected.

## Old log entries

A restart applies stored entries with the new code. The name checks ran before an entry was proposed, so deleting them changes no outcome. One part ran inside: a night's commit was sent back
if another load had come between. That stays for old entries, and so do the old rules for repeats, in `rows/legacy/repeats.py`. New entries select the new rules by a field.

To check this, the loading tests of 0.10.0 ran on that release and recorded their entries: 169 logs with 4,957 entries, of which 152 were refusals. The new code gave every entry the same outcome,
and 167 logs the same table. In the other two, the test had changed a constant, or a restore had changed the table from outside the log.

## Checks

`tests/inputs/test_random_nights.py` draws late, absent, repeated and partial nights, and holds each refusal and each cut to a plain model.

The new refusals changed the path of an older seeded test, which then failed. The site was right: a replayed full load kept an addition that had overlapped its original. The model did not know
that rule, and no seed had reached it. It knows it now.

`benchmarks/week_of_exports.py` ran a week at six sites of three nodes, under `open`, with k = 16. The data was the Gowalla check-ins (Cho, Myers and Leskovec, 2011) in the test split of Wang and others
(SIGIR 2019): 29,858 users, 40,981 places and 217,242 entries, each given a random day.

| mishap | daily lines in a window | full exports |
| --- | --- | --- |
| absent | 75, then declared empty and named in the manifest | the same |
| it arrives after the next night | loaded | refused |
| one part of four is gone | refused by `_metadata` | refused, as it lacks 1,209 of 4,857 users |
| sent twice | refused under the next day's name, and no change under its own | no change |

All 14 versions had the right number of rows, and met the contract against exact PCA. The worst missed 0.019% of the variance, and no mean was off by more than 6e-8.

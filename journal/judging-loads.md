# Count each line once, and drop no user on a guess

## The problem

Independent tests of 0.11.0 doubled a day with the manual's own commands, dropped a quarter of the users for one lost file, and let one user's names cross the border.
Each rule had asked something that stood in for the real question: a load's op, the stamps on stored files, a tag that outlived its load, or checksums beside the files.
The real questions are which committed loads still count, and whether anybody knows that an export is whole.

## Repeats

A load *counts* until a correction takes its place, a full load of its day drops it, or its day expires. All three are in the site log, and no stored file is looked at.

| the new load has the lines of one | it is refused without `--again` if |
| --- | --- |
| of its own day, or without a window | it adds. A later export is likely to have those lines too, so it makes no difference that one has followed. |
| of another day | either one adds, or the other still counts. So lines that went into the wrong day load once that day is mended. |
| of another day, and both are histories | never, since their lines state their days. |
| that is a history, or the other way round | the days of one add up to the other. A checksum is a sum over lines, so this needs no new record. |

An addition to a day whose full load counts is refused too, as an addition must follow every export in a dataset without a window. So `--any-day` lifts that too,
and a cron line that takes late lines keeps the check for repeats. A program's own batches and staged loads are exempt.

| considered | result |
| --- | --- |
| Refuse an addition after any `replace` in its day | The manual's history replaces, and the first night brings the rest of its last day, and late lines of others. Only `--full` says that a day is complete. |
| Take a day for expired if it has no stored file | The first load that is sent again gives it one, and the second is then refused. |

## Dropped users

No rule tells a lost part from a smaller export, but nothing forces a load to drop users on a guess. [The manual](../docs/loading.md#missing-parts) has the table.

| considered | result |
| --- | --- |
| **`--assume-whole`, for the cron line** | Chosen. It says just that no file is missing, and still stops at a tenth. |
| `--trust-files` for that | In a cron line it would also turn off the checks for cut files and second writes. |
| Read Spark's second number too, and go on trusting checksums | A last file that is lost with its `.crc` leaves no gap in either number. |
| Let one Parquet file drop any number | A folder of two files that has lost one is one file, and so is what a shell's `*` finds there. It keeps the tenth, and must not be numbered like a part. |
| Hold every correction to dropping nobody | It was built first. It refused three earlier fault tests, which mend keys or withdraw a day in one file. A lost part makes a load smaller, so that is what counts. |
| Ask additions for a declaration too | It would catch nothing: every cron line would have the option, and an addition has no tenth to stop at. |

The loader counts first, so that a refusal comes before any item is added or any batch is sent, and can give the numbers. It then says in its request whether it may drop users.
If it does not, the node that takes a batch looks for stored users that the batch's buckets lack. A full load drops only rows from before its beginning, so that answer holds
until the commit. This stops earlier loaders, and also covers a user who arrives between the loader's count and its beginning.

| where the nodes could check | result |
| --- | --- |
| At the commit | One node would read the whole dataset and the whole load within one request. |
| **At each batch** | Chosen. The keys are in memory, the work spreads over the nodes, and the log needs one flag. |
| For every request, with or without a checksum | Programs that stage their own full loads would break, though they have no files. Loaders have sent a checksum since 0.8.0. |

## New items

| how a tag could end with its load | result |
| --- | --- |
| Read the stored rows | Nearly every night would read them all once more. |
| Make tags from the staged batches, and store them at the commit | A popular unknown item is in every batch, and a large load has 250,000. |
| Keep a list of names for each load | Every question would join all lists. |
| One tag and mark for each name | Two loaders that overlap would overwrite each other's, and the item would wait for a third user. |
| **Two, which count only while a committed load has the marked lines** | Chosen. Nothing has to be deleted, so no way of ending a load can forget to. |

A mark is 32 bits of the load's checksum. A loader of 0.11.0 sends none, and does not say which load it corrects, so only two users within its own load count.

## Old log entries

A beginning selects these rules by the field `by_loads`, and an expiry by `notes_days`. `rows/legacy/repeats.py` has the rules of 0.11.0 for its entries.

## Checks

`tests/inputs/test_random_exports.py` draws mixed ops, repeats under new ids and file names, corrections that change the op or the keys, compaction, lost parts and killed
loaders. A plain model says which option each load needs, and which rows and items the site has after each step.

`benchmarks/week_of_exports.py` ran a week at six sites of real nodes on Gowalla's check-ins, with 20 parts and Parquet's `_metadata` in every export. All 14 versions had the
right number of rows and met the contract against exact PCA. The worst missed 0.0083% of the variance, and no mean was off by more than 5.7e-08.

| mishap | daily lines, after a history by `--day-column` | full exports, from which 1% of the users leave each night |
| --- | --- | --- |
| absent, and then being written | 75 both times, then declared empty | the same |
| it arrives after the next night | loaded | refused |
| the last part is missing | 75 | 75 |
| written twice into one folder | refused, and no change once the first write is gone | the same |
| the lines of the history's last day, or of the last night | refused | not tried |

The loader of 0.11.0 ran against these nodes too. They refused its full load that lacked 5 of 100 users, and its addition of a full load's lines, and took its sound loads.

## What a second test found

An independent test of these rules on real nodes found eight faults. Each now has a test in `tests/inputs`.

| fault | cause | fix |
| --- | --- | --- |
| A table's `_metadata` vouched for a partition that it did not list. | Parts without rows were let in by their ending alone. | It must list a file in that folder. |
| A corrected history lost a day's file unnoticed. | A new day's users offset the lost ones. | Several files are judged day by day. |
| Half an export passed for the repair of a lost file. | The count left lost files out. | It then compares with the listed loads' rows. |
| A table counted twice if its loads by day and as a history overlapped. | They were compared only at the beginning. | The commit compares them too. |
| An item waited though two users had it. | Only a user's first load was noted, and that ends first. | Her latest is noted too. If both end while a third counts, the item waits for her next line. |
| Spark's append of a few late lines was refused. | Most of a tiny write is in any large one. | Each write must have most of the other. |
| A full history was refused as a repeat of loads that it would drop. | Their days were not looked at. | They are passed over. |
| A `replace` of 0.11.0 could not become an addition. | That release kept no earlier dates. | The other committed loads give them. |

## Cost

A full load of bare files has the nodes read the stored keys a second time. For 1e7 entries of 200,000 users at three nodes, they took 1.32, 1.34, 1.33 and 1.41 CPU seconds,
and 1.25, 1.14, 1.29 and 1.08 with `--assume-whole`, run alternately. The whole command took 3.2 to 5.2 s and 3.0 to 4.2 s, on a machine with twice as much work as cores.

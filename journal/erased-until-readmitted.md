# An erased key stays out until it is readmitted

## The problem

Up to 0.4.0, lines that were newer than an erasure brought its user back. The site dated lines by `--as-of`, file times, Delta logs and earlier loads, and
needed ways to mend wrong dates. With the documented cron line, a user who was erased today came back tonight, from a file that was written before the
erasure. A Delta table did the same after Spark's `REORG`, or after 1,000 commits. Every known issue of erasures came from dating.

No date of a file says whether a user has agreed again. Only the operator knows.

## The rule

An erasure has no date, and bars its keys from every load. A readmission names keys and a day, and admits loads of that day or later. The last of them
that has a key decides. An undated load never brings a user back, since it may be any old export. Readmitting a key that was never erased changes nothing:
otherwise it would start to keep that user out of undated loads.

The log keeps 7 bytes a key. An erasure lists only the keys that are not barred yet, so a list that is erased every night is kept once. The earlier form
moved keys to the newest erasure instead. That changed what an old batch would have left out, and so its digest when it is sent again for a repair.

## Staged batches

A staged file must not outlive an erasure of one of its keys, and a commit must hold just what the bars allow at its stamp.

| option | result |
| --- | --- |
| Add an erasure record after the load, at its commit | The rows stay in staged files past the erasure's deadline. |
| Send back every staged batch whose range has a key | A load of ten batches loses one to each erasure, and never ends under a steady stream of them. |
| **Read those batches first, and send back the ones that have a key** | Chosen. Batches that were staged since the reading go back too. |

If that reading fails or takes over 4 s, all batches near the keys go back, so an erasure never waits for a load.

## How many keys were found

Erasing a mistyped key, or at the wrong site, used to print that one row was done. The erasure now reads the pages over its keys, and counts those with rows.
It waits 4 s for that at most, and then reports null, since an erasure must go through while files are unreadable.

## What it costs

A returning user needs a call. A matrix's row numbers are keys too, so an erased number stays out of later matrices.

## Exports that still have the erased lines

Up to 0.10.0, a readmission admitted every load whose `as_of` was its day or later. But that is the date of the export. An export that replaces rows has
each user's whole history, so it brought the erased lines back, unless the operator had read the manual's advice to delete them at the source.

| option | result |
| --- | --- |
| Remember a hash of each erased entry, and leave those out | Item names can be guessed, so this keeps the erased row. |
| Refuse a readmission without `--purged` in a dataset without a window | It also stops those who only add, whose loads never had old lines. |
| Refuse the export that has such a user | One user stops the night of a whole site. |
| Admit only lines with a day of their own | Without a window, a readmission would then do nothing at all. |
| **Admit days and additions. Admit replacements only after `--purged`** | Chosen. A day dates its lines, and an addition is declared to have only new ones. |

The command says at once that a readmission is only for additions, and each export counts the users that it leaves out. A readmission that an earlier
release stored admits replacements as it did, so its log gives the same rows. The flag is not part of a readmission's digest, so that the notes which
other sites keep still match. A repeat that adds the flag under the old id is refused, since it would change nothing.

## The rules in full

[The manual](../docs/loading.md#erasure) has the common cases. These rules hold too.

A matrix's row number is a key like any other. Readmitting a key that was never erased does nothing. Disks that have no room for a second copy of the rows rewrite them in several passes, which takes longer. A batch that a program sends has no check for damaged keys, so read its receipt's `found`.

`ingest --op erase` erases all users who appear in some files, whose tables need only a column of
users. Pass `--user-column` unless its name settles which that is. A key with a space or a line
break around it needs `--verbatim-ids`, except where CSV's own trimming removes it.
Like any load, it counts all at once. It cannot be corrected, so erase further users
under a new id.

**Give each new request a new id.** A repeat of an erasure or readmission under its old id changes
nothing, even in a later dataset of the same name. If some of its keys have been readmitted or
erased since, the command exits with 2 and says so. During a recovery, it only says so. Python and
HTTP calls return the first answer, so ask `client.rows.erased(dataset, keys, day)` for the present
state. `Client.ingest` counts such keys in `readmitted`.

A key without a row is kept out too. Loads report the rows that they leave out as `erased_rows`. To
bring a readmitted user's lines in after a load has left them out, load just those under a new id.

Keys are never trimmed. A key that looks damaged, such as `"ann\n"`, is refused unless it comes from
a `.json` list. In Python, `client.rows.erase` and `erase_from_all` save such an erasure, but raise
`BadInput` if some key had no row, unless you pass `verbatim_ids=True`.

A key must have a row at the site to be quarantined.

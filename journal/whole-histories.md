# A history is one load

## The problem

With `--day-column`, the client committed one load for each day, and held the label with an empty load. Independent tests found five faults in that:
a [refused correction kept its first day](bug-half-a-history.md), a slow run brought back a withdrawn day, a correction missed days after 10,000 later
loads, and in two ways a job that waited for the seal got half an export. Each could have had its own guard in the client. None would have been atomic.

## Options

| option | result |
| --- | --- |
| Try out every day before the first commit | It leaves the race between the trial and the last commit, and a dead loader's half. Not built. |
| One `Load` whose batches have days | Repair, listings and corrections go by a load's day, and stored histories are loads called `ID@DAY`. All would need two forms. Not built. |
| **A load for each day, which begin in one entry and commit in one entry** | Chosen. A plain load is the case of one day, and runs through the same code. |

`BeginHistory` finds the id's committed days by looking up each day of the window, opens those that differ, and adds an empty one for each day that the
table now lacks. `CommitHistory` checks them all, and gives them one stamp, so no cutoff lies between two days. Whatever drops one open day drops all.
The request names its first day, since a loader and a site may disagree on where the window starts, and a day that the loader left out as too old must not be emptied.

Two days may now have the same stamp and the same bytes, so the repair of lost files tells batches apart by their day too.

## Stored entries

A restart applies stored entries with the new code, and nodes have different checkpoints. So an old entry must give exactly the old table.
New entries are marked `revised`, and `rows/legacy/declared.py` has what differs for the others. A history that 0.7.0 left half saved is finished by its rerun.

All 30,966 random entries that 0.7.0 had applied in a recorded test gave the same table, byte for byte, under the new code.

## Checks

`tests/inputs/test_random_commands.py` passes with 23 seeds, with and without a window. Five of its six default cases fail on 0.7.0.

`python -m tests.campaign.races --seed 0 --restores 2` now has a third dataset, with histories. Under 43 faults and two restores, it committed 15 histories, 6 full ones and
8 corrections of them, and replayed 3. Its 83 versions, 375 lookups and 94 folders of scores all matched the plain dictionary.

## Cost

The site must know every day's fingerprint before the first batch. Keeping all days sorted would take memory for each of up to 3,660 days, so the loader
sorts a day once for its fingerprint, and again if it must send it. A rerun sorts once, as before.

A correction that changes a day which another load shares is still refused, now as a whole. Allowing it for additions would need compaction to keep
every load of a day apart for the length of the window.

`ingest --op erase` still commits batch by batch, on purpose: no key should wait for the others.

# The same rows got a fresh budget under another name or day

**Found by** the project's own review of the budget.

**How it showed.** Rows that had used up their budget were loaded into a second dataset, and showed as much again. An export that was loaded under each day of a window never ran out.

**Cause.** The books went by the dataset's name, and exposure lapsed by the load's day.

**Fix.** Before its offer, a private site reads the 128 rows with the lowest key hashes, and compares them with its samples of earlier jobs (`exposure/twins.py`).
A dataset counts the exposure of every dataset that has shown a quarter of them. If that sample's days have all left the window, exposure from then on no longer lapses.

| rejected | why |
| --- | --- |
| One budget for a whole site | Unrelated datasets would starve each other. |
| Comparing the stored rows, with no sample | The commonest twin is a dataset that was deleted and loaded under a new name. |
| A noised sketch that confirms no row | It cannot tell a twin of under about 160 rows. So samples are exact, and erasures take rows out of them. |
| Pairs of key and item, not whole rows | Dense tables of the same users, and habits in a window, would all be twins. |
| Sampling by content, whatever the key | It must read every row before each offer, and short rows agree by chance. |

An independent, model-run test of this found that five segments of the users added up against a dataset of all of them, and that two twins each took the whole nightly pace.
A dataset now counts the dearest group of twins that one of its sampled keys is in, and twins that have had a night within 36 hours share the pace.
A twin with a window counted for good with all of its nights. It now counts with its dearest window, unless its own rows outlast that.

**Also.** A restored site booked what it paid again on its witness's last day, though its own rows may have been of the next. It now adds a day.

**Cost.** Each private job first reads up to a million entries and writes one entry to the site log. A dataset's samples take up to 19 KB there.
A second dataset of the same rows gets a second model's allowance, 1.8 for 3.

**Left.** Rows under other keys, a part that is too small to be in the whole's sample, and datasets that have had no job since an upgrade or a wipe, are not recognised. Rows that were dated more than a day ahead can lose exposure early after a restore.

**Tests.** `tests/exposure/test_twins.py`.

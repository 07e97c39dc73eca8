# A correction could drop or overwrite another load

**Found by** an independent check of a recorded run, first by reading the code.

**How it showed.** In plain use, with exit code 0:

- Monday's export was only a header, and Tuesday's followed. Monday's correction then replaced Tuesday's rows, and with `--full` dropped them.
- A small load committed while a full load was open, which rightly kept it. The full load's correction dropped it.
- In a window, a correction without `--full` stopped an open full load of its day.

**Cause.** The check that a correction is alone ran only if the original had rows to take back. Without a window, it asked only whether the original
had committed last. And since a correction replaces its day by the mechanism of a full load, it also had that load's effect on others.

**Fix.** `rows/table/corrections.py` judges every correction, at its beginning and at its commit. Only a declared full load stops others.
A load that was corrected to nothing no longer counts as sharing its day, which had refused corrections needlessly.

My first version refused every correction of an empty load in a shared day. An existing test showed what that breaks: two feeds of different users,
of which one is late. So the site now looks up each batch's keys in that day, and refuses only if one has a row. If the day changes before the commit,
the batches are sent and looked up again.

Keeping the overlapping load instead of refusing was considered. It needs the full load's rows kept apart from older ones for as long as it may be corrected.

**Test.** `tests/inputs/test_corrections.py`, and `test_random_commands.py`, which compares each correction with putting its lines in the original's place.

**Cost.** The first two corrections are now refused, and the rows must be loaded under a new id. A late export that shares its day reads that day once,
and exits with 75 if other rows keep arriving there, unless all of it is additions.

# A label could count before all its loads had committed

**Found by** an independent check of a recorded run, by reading the code.

**How it showed.** A loader died, and its file was loaded by hand without `--seal`. That freed the label with its old time, so the waiting job lacked the file.
A full load that another load had stopped freed its label too. Reading further showed three more ways: the load's id began again for another label,
or after an idle load was dropped, any other load or any rerun sealed the label again.

**Cause.** A label was held by being named in an open load. So each of the many places that end an open load had to remember the label, and to move its time.

**Fix.** The hold is now a record of its own, in `rows/table/labels.py`. It is taken when a load begins, and ends only with a commit or with `rows seal`,
which both move the label's time. Code that drops a load does not touch it. Another load stands in for a held one only if it names the same label, and either
sets the same rows, or is a later full load while the other can no longer commit. A full load used to end the hold of a feed that was still running.

An independent test of the fix found that I had taken every open correction for one that can no longer commit. That of an empty load can.

**Test.** `tests/inputs/test_overlaps.py`, `tests/rows/test_loads.py` and `tests/inputs/test_random_commands.py`.

**Cost.** A dead load without an id, whose files have changed since, now holds its label until `rows seal`, and not just for a day.

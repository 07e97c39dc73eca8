# `nightly` sealed nights that it had not seen, and not those in a store

**Found by** independent tests of the clients and of the connectors.

**How it showed.**

- An I/O error on the night's folder sealed the night as empty. The job ran without the export, and the exit code was 0.
- A Delta table with a partition for each day was sealed night after night, and no row was loaded.
- In S3, a night without files exited with 2 and sealed nothing, so every site's job waited out its deadline.

**Cause.** The test was `os.path.lexists`, which is false after any error, knows no stores, and says nothing about what else the folder holds.

**Fix.** `inputs/nights.py` lists the folder through the file system that `ingest` uses, and lets every error through. A missing night counts as
empty only if nothing shows another layout: a table's log, a partition, a name that spells the same day, or data files outside any night's folder.
My first version looked only one level down, and an independent test of the fix found five layouts that passed it.

Loading the partition `day=NIGHT` by itself was considered, and left out as a guess at which column is meant. Requiring an earlier night's folder
as proof of the layout would refuse a site whose first nights are empty.

**Test.** `tests/inputs/test_nightly.py`.

**Cost.** One listing of the folder each night, so a store's keys must allow that. A layout that shows none of those signs still looks empty.

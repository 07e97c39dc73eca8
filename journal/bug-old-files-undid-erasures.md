# Old files brought an erased user back

**Found by** two independent, model-run tests, of loading and of the core.

**How it showed.** With exit 0, an undated load put an erased user's old lines back: from any Delta table, from a folder with an empty part, and from a folder that had gained a file since the erasure.

**Cause.** A load had one time, that of its newest file, and none if any source had none. Delta tables and empty parts had none.

**Fix.** Sources without rows are passed over, and a Delta table's files have the times in its log. The site still applies the erasures that follow the newest file.
For those between the oldest and the newest, the loader asks which of its keys they have. If there are any, it reads its input again, and leaves out each such user's lines in the older files.
So a user who has come back gets the new lines alone. The fingerprint and the bounds stay those of all lines, so reruns are still known.

A Delta scan does not say which file a line is from, so that second reading goes file by file. The library cannot do that with deletion vectors or column mapping, and such a load is refused until it has `--as-of`.
A file that was itself changed after the erasure counts as new, since nothing dates its lines.

**Test.** `tests/inputs/test_old_files.py`.

**Cost.** One more request for an undated load of several files. If an erasure lies between them, the keys are sent twice. If it has one of them, the input is read twice.

# `add` counted old lines again, or could not be finished

**Found by** independent, model-run tests of loading, of storage and of upgrades.

**How it showed.** With exit 0, old lines counted twice in a Delta table whose nights overwrite their own partitions, in a grown svmlight file, in a sorted or repartitioned export, and in a table after one of its partitions.
A killed addition of a Delta table was refused for good after one more commit. And an addition that 0.1.0 had made of a text file over 8 MB was added again.

**Cause.** A load was compared with earlier ones only by whole files, first lines and a table's history. A rerun could read only what was there now.
0.1.0's digest is of its blocks, of which the first counted the header.

**Fix.**
- An addition sends the 4,096 lowest hashes of its lines, each with its count, and the site keeps 24. One that holds seven eighths of an earlier one's sample is refused.
  The counts keep apart days on which the same users play the same items. A Delta table's live files are among its parts.
- If a refusal meets an unfinished addition, the loader looks for its lines: the Delta version with as many, or the oldest files and first lines. The stored fingerprint proves the match, so this needs no new record, and serves loads of 0.2.0 too.
  It finishes that load, and then refuses the rest.
- If the site has additions without a record, a text file of several blocks is also read as 0.1.0 cut it.

**Not covered.** Rewritten files are not recognised if the earlier load was made before this release. Very small and very large ones have [their own entry](bug-added-among-many.md).
An interrupted load whose file was rewritten in another order needs the old file, and the message says so.

**Test.** `tests/inputs/test_grown.py`.

**Cost.** One more hash of each line of an addition, up to 37 kB in its log entry and about 220 bytes in its record. A load that truly repeats nearly all lines of an earlier one needs an `--id`.

## What a test of these fixes found

It was independent and model-run. The tests are in `tests/inputs/test_added_before.py`.

- A file that 0.2.0 had added counted twice if it is now read otherwise: a quoted `# ...` at its top, the header `0,1,2,3`, or a matrix's parts in order of number. An interrupted addition of such parts could not be finished.
  The site now lists the additions without a sample, and the loader also reads its input as 0.2.0 did. If the fingerprint matches, it is that load. Otherwise those parts and heads are sent along, which finds a file that has grown.
- A Delta table whose nights overwrite partitions counted once more after the upgrade. The loader looks for the version that was added, and refuses if the table still has its lines.
- An svmlight file that grew a thousandfold was beyond the sample. Its first entries are now hashed, like a table's.

A file of 0.2.0's that was rewritten in another order is found only [by the stored rows](bug-added-among-many.md): its record has only sums of hashes. Refusing every longer load would stop sound nightly runs, so the first addition after the upgrade warns.
The cost, while a site remembers such additions: those files are read up to three times, and a Delta table's log is searched for up to 1,000 versions.

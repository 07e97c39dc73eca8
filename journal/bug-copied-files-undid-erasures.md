# A copied or compacted file brought an erased user back

**Found in** the project's own records, after independent, model-run tests of loading.

**How it showed.** With exit 0, an undated load put an erased user's old lines back: from a copy of an export, a compacted Delta table, a correction of an export that had left the user out,
or a network disk while the loader's clock was behind. With that clock ahead, a returning user's new lines were left out.

**Cause.** A file that was written after an erasure counted as new lines. Its time only proves the opposite case.

**Fix.**
- The loader asks which of its keys were ever erased. If one has lines in a newer file, and the site would let them in, the load is refused before anything is sent or added.
  `--as-of` dates the lines. `--trust-file-times` is the loader's word that such files are new, for a user who returns on the same day, or a folder with old and new files.
- Any file may have been dated by another machine. So if the clocks differ and a user of the load was erased near its files' times, it is refused, as it was for stores.
- The rest of an interrupted, undated load ignored an `--as-of` that its rerun gave, which is what the refusal asks for. It now takes that day.

**Weighed and dropped.** Refusing only with evidence of a copy, such as an earlier load's sample or a Delta log's `OPTIMIZE`, misses the commonest case: an export that is fetched after the erasure and loaded for the first time.
Keeping a hash of the erased row would let a reader of the disks confirm its items.

**Not covered.** A table in memory, like a batch, has no time and counts as new.

**Test.** `tests/inputs/test_copied_files.py`.

**Cost.** Once a dataset has an erasure, an undated load of files sends its keys twice. A returning user's lines need one of the two options, in every load that has them.

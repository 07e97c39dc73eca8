# A copied or compacted file brought an erased user back

**Found in** the project's own records, after independent, model-run tests of loading.

**How it showed.** With exit 0, an undated load put an erased user's old lines back: from a copy of an export, a compacted Delta table, a correction of an export that had left the user out,
or a network disk while the loader's clock was behind. With that clock ahead, a returning user's new lines were left out.

So did a log file that had grown, and a folder that was copied and had gained a file.

**Cause.** A file that was written after an erasure counted as new lines, unless the whole load was one that the site had seen.

**Fix.** The loader asks which of its keys were erased, and would be let in. If there are any, it looks for evidence that their lines are old.

| evidence | result |
| --- | --- |
| A stretch of its lines has the fingerprint of an earlier load. | Those lines have that load's age, so a user who has come back gets the new lines alone. |
| An earlier run of those lines left more users out, or the export that it corrects left this one out. | It is refused. |
| A Delta table's files from before the erasure have gone, and most of the user's lines in them are in newer ones. If they are vacuumed, the log has only compactions and deletions of other, listed ids. | It is refused. |
| The clocks differ, and the user was erased near the files' times. Any file may have been dated by another machine. | It is refused, as it was for stores. |

The rest of an interrupted, undated load ignored an `--as-of` that its rerun gave, which is what these refusals ask for. It now takes that day.

An independent, model-run test of this fix found more. A later erasure of another user made up the count of those left out, so only earlier erasures count now. An earlier load's lines were missed below newer ones,
so a stretch may also end a file. And a user who was deleted from a Delta table and then did the same again was refused, so appended files, and users whom a deletion names, are no evidence.
That first took any condition with the id for such a deletion, also `item = 2`; it must now be one on the user's column alone. A correction is refused only if more users return than before.

**Undone.** The first fix refused every undated load that had an erased user in a newer file, and had an option to overrule that. It broke the promise that such lines bring a user back, and one returning user stopped a whole load.

**Weighed and dropped.** A sample of an earlier load's lines also matches each later snapshot, in which a user may truly have returned. A hash of the erased row would let a reader of the disks confirm its items.

A later test found that a deletion of the user still cleared her after a `RESTORE` had undone it. Only deletions since the last restore count now.

**What has no fix.** A copy that the site first sees after the erasure has the bytes and the time of a new export with a returning user, so it counts as new. So do old lines that were mixed with new ones
outside a Delta table or in one whose log has been cleaned since, and a matrix that has grown. `--as-of` dates them. `tests/known/test_clients.py` shows it.

**Test.** `tests/inputs/test_copied_files.py`.

**Cost.** Once a dataset has an erasure, an undated load of files sends its keys twice. If it has a user who would come back, it fetches up to 10,000 records of loads and reads its input up to three times more,
and a Delta table's changed files for each version at which such a user was erased.

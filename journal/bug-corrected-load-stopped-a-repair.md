# A lost file could not be repaired if a corrected load had gone into it

**Found by** the author of [declared loads](declared-loads.md), who recorded it as a limit.

**How it showed.** Small files are merged. If every copy of such a file was lost, running its loads again repaired it, unless one of them had been corrected.
Then only a backup or a full load helped, although the operator had every line that still counted.

**Cause.** The repair asked for every batch that had gone into the file, including the first lines of the corrected load, which nobody can send.

**Fix.** Those lines matter only to cuts from before the correction. The repair now leaves them out, and gives up those cuts in the entry that completes it.

**Test.** `test_reruns_repair_a_merged_file_that_had_a_corrected_load` in `tests/rows/test_loads.py`.

**Cost.** A job that was waiting with a cut from before the correction is refused. A file that held nothing but corrected lines still needs a backup or a full load.

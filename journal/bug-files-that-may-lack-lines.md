# An emptied part dropped its users, and an export that was written twice was summed

**Found by** independent tests of the clients, and a review of the reader.

**How it showed.** A failed copy left Spark's `part-00000` empty. `--full` printed a warning, exited with 0 and dropped that part's users. A lone CSV file that was cut within a line did the same without a warning. After `to_parquet(partition_cols=...)` had run twice, a value of 30 was "corrected" to 33. A file with `ann,jazz|soul` sent that name to every site.

**Cause.** Each has the bytes or the file names of a sound export, and the reader chose the sound reading.

**Fix.** The names and bytes settle nothing, so each check now looks at something else.

- An empty part or an unended line leaves a *doubt*. A full load or a correction with one sends its keys' hashes to the site before it changes anything, and is refused if any other key has a row that it would drop. `--trust-files` settles it.
- Two writes of pandas are refused if most of one's pairs of a user and an item are in the other. Equal lines would be a safer sign, but they miss a correction, which is the usual reason to write again.
- A file without values, and with one line for each user, may be a file of lists. Its new names with a mark are refused, unless all have a space, as titles do, or all have the same number of pieces, or the catalogue has that mark. The rule yields to `--delimiter` and `--quoting`, which people pass just because their names have such marks.

**What was rejected.** 0.8.0 refused every such full load, and so every sound export with an empty part. Refusing every unended line would refuse most files that people type.

**What remains.** A file that is cut within its very last value lacks no user, and still loads. The site could say whether the stored value begins with the new one's digits. But that fails for any value that has changed, and would let a loader read stored values digit by digit. Lost lines of users who have other lines go unnoticed too.

**What a review found.** One sample for all writes left a small write with no entries or one, so it was missed or refused by chance. Each write now has its own, which is sought in all lines of the others. And a file that was sorted by item had no user twice in the 2,000 lines that we looked at. Now its whole chunk counts.

**Test.** `tests/inputs/test_lost_lines.py`, `test_rewrites.py` and `test_packed_fields.py`.

**Cost.** With a doubt, the site reads the stored rows once. Folders with several of pandas' writes are read three times. A sound export with an empty part or an unended line needs `--trust-files` to drop a user, and so does an append that repeats most pairs. A loader can learn whether a range of hashes has rows.

**Taken back for lone files.** The rule first held for every last line without an end. It then refused an ordinary full load in `tests/rows/test_processes.py`, as it would any file from an editor or spreadsheet that omits the last line break. It now needs one sign that a job wrote the file.

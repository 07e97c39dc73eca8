# Part of an export loaded as all of it

**Found by** an independent, model-run test of loading. Each load exited 0, and with `--full` dropped the rows that it lacked.

| how it showed | cause | fix |
| --- | --- | --- |
| An Arrow stream whose writer was killed, or with a second stream appended, was read in part. | pyarrow stops at a file's end or at an end marker without a word. | Exactly the marker must follow the last batch. Appended Parquet, Feather and npz files had the same fault, and are refused too. |
| An object that was replaced during the load gave a mix of both versions. | Ranged reads name no version. | Every file's size and version (ETag, or inode and time) are taken before any is read, and compared after it has been. A change exits 75. |
| A folder with rsync's `.part-1.csv.Xk3PqA` loaded, as did `export/*.csv` beside `_temporary`. | The first was taken for hidden, and only named folders were examined. | More copiers' names are known, and `-of-N` shards are counted. The folder of a named file or partition is examined too, but only for jobs and for parts of the same series, since it may hold unrelated files. |
| A CSV part with only a form feed ended its folder, and all later files were left out. | It raised `StopIteration`, which `map` took for the end. | It has no rows, and a stray stop is an error. |
| nightly.sh kept a night's first export if the corrected one had only `_SUCCESS`. | The script only sealed. | `ingest` takes such a folder for no rows, and the script passes it on. |

**Test.** `tests/inputs/test_whole_files.py`, and for the script `tests/scenarios/test_withdrawn_night.py`.

**Cost.** Two more requests for each object, a listing of each named file's folder, and a second read of a Feather file. A file that never stops growing must be copied first.

## What a test of these fixes found

It was independent and model-run. The tests are in `tests/inputs/test_sound_exports.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| After a night with only `_SUCCESS` and another feed's load, the late export was refused for good. | It corrected the empty load, and a correction takes the whole day. | After a finished load without lines, it is a plain load of that day. |
| Shards that each end in a hash, and `week-1-of-2027.csv`, were "unfinished". | Shards were grouped by their whole ending, and any total counted. | They go by start, total and extension. A year after a shorter number is no total. |
| A finished partition was refused while another was written. | Only the table's folder was asked. | The partition's own `_SUCCESS` counts. |
| Parts headed `who,what` and `Who,What` were refused. | Any difference suggested a line of data. | Case does not count. Other differences still do, since `--header` would drop a split file's lines. |
| A folder with `_SUCCESS` and only hidden data loaded as no rows. | Hidden files were not looked at. | It is refused unless all are known markers. |

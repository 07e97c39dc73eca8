# A failed partition, and six more inputs, were taken without a word

**Found by** an independent, model-run test of loading.

| how it showed | cause | fix |
| --- | --- | --- |
| `--full` dropped half of the users, whose partition's writer had died after making its folder. | Only the named folder was checked for being empty. | A subfolder whose only data is hidden is refused. So is an empty one without `_SUCCESS` in or above it, if the load is full or any of its folders has that marker. |
| `erase("d", b"42")` erased users 52 and 50, and a one-column frame erased its label. | Both can be iterated. | Lists of keys and items, also a reader's, may not be bytes or tables. |
| Unix times under `view_time` became the values. | The name may also mean a duration. | A column that is chosen by such a name is refused if most of a chunk lies between 2001 and 2039 in seconds, milli-, micro- or nanoseconds. |
| `1.500` was 1500 in one part and 1.5 in the next. | Between commas, a point was taken for granted. | A decimal comma in another such part puts it in doubt. |
| pandas' header `0,1` loaded as a user. | Two columns of numbers were always data. | It needs `--header` or `--no-header`, as `0,1,2` does. |
| With keys for one partition only, a Delta table's partition was read as a plain folder, with its deleted rows. | A denial above it was taken for "no table", and one denial hid the other markers. | Each marker is asked for on its own. A Parquet partition without `_SUCCESS` is refused if its table's log is denied. Files that are named still load. |

An empty partition of a writer that leaves no markers is still passed over in a load that is not full: nothing tells it from a day without rows, and no row is dropped for it.

**Test.** `tests/inputs/test_doubtful.py`, and `test_outages.py` for the denial.

**Cost.** A list of pairs whose first line is `0,1` needs `--no-header`.

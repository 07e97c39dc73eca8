# DuckDB's unfinished file was loaded, and parts in a locale's order

**Found by** an independent, model-run test of loading.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Lines counted twice after DuckDB was killed while it rewrote `plays.csv`. | It writes `tmp_plays.csv`, which is not hidden. | A load with both names is refused as unfinished. | `tests/inputs/test_whole_files.py` |
| `part-*.npz` in an en_US shell numbered rows as part 10, 11, 1, 2, so an erasure took another row. | The check of order knew only code points. | It also compares names without case and punctuation. | `tests/inputs/test_one_reading.py` |

**Cost.** Two sound files called `x.csv` and `tmp_x.csv` must be renamed.

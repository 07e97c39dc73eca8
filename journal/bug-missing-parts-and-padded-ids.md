# A missing part dropped its users, and padded ids escaped an erasure

**Found by** an independent test of the clients.

| how it showed | cause | fix |
| --- | --- | --- |
| A Spark part was gone, but its `.crc` and `_SUCCESS` were there. `--full` dropped its users, and `nightly` corrected an archived night to no rows. | Only files that exist were compared with their checksums. | A folder is refused if checksums lack their file, and fit no other. If the files are named, or one may have been joined from the parts, it loads but may drop no user. |
| An erasure from `id,account_id,email` took `account_id`. | A bare `id` did not count as a rival. | It does, unless the other column is called `user` or `user_id`. |
| An erased `ann` came back from Parquet with three spaces after her name. | A CHAR(n) column is trimmed in CSV, but not in typed tables. | Users' ids that spaces fill to the longest one's length need `--verbatim-ids`. Trimming them would part them from rows that are already stored. |
| A sound `sales_data_01.csv` was refused as cut, beside a file with only a header. | Its name passed for DuckDB's, and the header for a line that the writer had ended. | DuckDB's names must start with `data_`, and a bare header is no evidence. |
| `event=replay` was refused as a copy of `event=play`. | Whole paths were compared. | Letters that are added before the end of a partition's value make another partition. |

**What a review found.** The first fixes were too narrow. Any extra file hid a missing part, padding by bytes or on the left passed, `id,account_id,score` skipped the test of rivals, and `day=D_bak` counted twice. The table has the mended rules.

**Test.** The last two of `tests/inputs/test_truncation.py` and of `test_desktop_files.py`, and the case `id,account_id,email` among the erasures.

**Cost.** An erasure from `id,customer_id` needs `--user-column`. Whoever removes a part on purpose must remove its `.crc` too.

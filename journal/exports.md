# Exports that are not the table

## The problem

Reproducers with the output of real tools showed four kinds of input that loaded without an error and gave wrong sums.

| kind | example | result before |
| --- | --- | --- |
| An unfinished export | Shards in Beam's `beam-temp-*` folder | An item summed to 10 for 6. |
| A repeated export | `-of-00002` and `-of-00003` shards of one prefix | 12 for 6. |
| A change feed | Delta's `load_cdf`, saved as Parquet | 15 for 7, and a deleted user was back. |
| An escape | `\\N`, `"rock\|pop"`, or sqlcmd's dashes below the header | They became ids. |

Three sound exports were refused, or for a false cause: a volume with `lost+found`, Redshift's parts beside their `manifest`, and a gzipped file named `.csv`.

## The rule

Refuse on a sign that the writer itself left, and name the way on. Do not compare the lines of files, and do not try to apply a feed.

**Repeats go by name.** Two shard counts, or one shard number under two hashes, cannot come from one run. A desktop's `plays (1).csv` beside `plays.csv` is treated like a compressed copy.
The check is on the load's files, and not on a folder's listing, because `*.csv` names both sets too.
Comparing contents was rejected: two runs deal the same lines into different shards, and two small partitions may rightly be equal.
Writers that draw random names were [added later](bug-second-write-of-spark-or-duckdb.md), and their lines are compared.

**A manifest is a declaration,** so it is used and not merely skipped. A listed file that is missing shows an unfinished copy, and an unlisted part shows what `ALLOWOVERWRITE` left.
In a partitioned unload it is only skipped.

**A feed is refused at its first change, and not for its column.** Refusing the column was shorter. But `SELECT * ... WHERE NOT _fivetran_deleted` is a sound export that has it,
and AWS DMS calls its column `Op`, as an ordinary event table may. Looking at values costs one more column, and only in files that have such a name.

**An escape is refused unless `--quoting backslash` explains it.** The first idea was to refuse every backslash in an id, which would have stopped Windows logins such as `CORP\tom`.
A writer that escapes also doubles its own backslashes. So one backslash that begins no escape shows that the column is plain text, and otherwise the file has two readings.
`\t` and `\n` count as escapes only between tabs or under that option, where databases write them. A mode that reads PostgreSQL's and MySQL's escapes was not built, since both tools also write plain CSV.

**A file's `RangeIndex` never gives the users.** Arrow keeps it as a note, which stays the same when rows move. The earlier check looked for a sorted column, so it missed a shuffle,
and refused honest files that happened to be in order. It was deleted (51 lines). The cost is that a frame whose named index is an even range needs `reset_index()` before it is saved.

## Idle connections

A node closes a connection after 60 idle seconds, and the client relied on seeing that. Behind a firewall that had forgotten the flow, each dead connection cost a timeout of 15 s.
The client now drops a connection after 30 idle seconds, and after one timeout it drops the others to that node.

## The rules in full

[The manual](../docs/loading.md#formats) has the common cases. These rules hold too.

### Tables

`--verbatim-ids` accepts ids that look damaged by an export, such as `NULL`, `7.0`, `1.2E7`, `12.345.678`, `null` among UUIDs, full-width digits, or users padded with spaces. It also keeps the spaces around new items' names.

- Ids are compared as exact text: `007` is not `7`, and `Ann` is not `ann`. An integer stands for
  its decimal text, and so does a whole float below 2^53 (2^24 in float32).
- The spaces around an item's name do not count, so a padded `CHAR` column matches a CSV file, and
  a load adds its new items trimmed. If a catalogue has several spellings, the exact one wins.
- All files of a load must take each role from a column of the same name, unless you give its
  position. A column such as `customer_name` is not chosen if one such as `cust_id` is beside it.
- A list in one field, such as `jazz|soul`, is not added as an item if its pieces are items, or if
  its file has no values and one line for each user, unless every such name has a space. Write one
  line for each item, or pass `--verbatim-ids` if it is a name.
- To load a user without entries, give one line with the value 0.
- A timestamp column is ignored. If a name like `view_time` would make it the value, but it seems to
  hold timestamps, the load is refused until you pass `--value-column`.
- A pandas column may mix types, such as numbers and text, if the load does not read it.
- A data frame's named index counts as a column. A `RangeIndex` is written to a file only as
  metadata, which is never read as users, so call `reset_index()` before you write such a frame.

A CSV file's line of dashes below the header is skipped. A file without a header must have its columns in the same order as the load's other tables.

`--quoting backslash` reads an escaped quote, backslash, delimiter or line break inside quotes. Any
other escape in an id, such as `AC\\DC` or `caf\u00e9`, is refused. If the backslashes are ordinary
text, pass `--verbatim-ids`.

A Delta table's latest version is read from its log's checkpoints and commits, and never from its compacted files. If an svmlight line's first pair could be XGBoost's `label:weight`, the load needs `--labels` or `--no-labels`.

An Arrow stream can be read only once, so open it again before a retry. A stream whose load has
failed is refused. So is one without rows, wherever it could stand for an export; pass
`stream.read_all()` if it may really be empty.

The spaces around a CSV field are trimmed. If a column's number could be a name too, write `name:3` or
`position:3`.

### Folders

A folder stands for all files below it, and a subfolder with a name like `rating=5` supplies a
column, as in Hive partitioning. Names that start with `.` or `_` are skipped, and so is
`lost+found`. Partitions such as `_region=eu` are read only if nothing else is beside them.

A folder is refused if its data may be incomplete or would count twice. The error says what to do.

| problem | what is refused |
| --- | --- |
| Unknown file | A file whose name shows no format. Put `_` before its name to skip it. |
| Unfinished export | A write or copy in progress, Beam's temporary folder, or an Arrow stream without its end marker. |
| Failed export | An empty file, or an empty folder without `_SUCCESS`. An empty subfolder is refused only with `--full` or `--correct`, or if another folder has `_SUCCESS`. |
| Cut file | A text file that seems cut short. |
| Cut Delta log | A commit with fewer lines than its first line counts, or another number of files than `VERSION.crc` states. If the log is whole, pass `--trust-files`. |
| Missing or stale part | Files that differ from the list in Redshift's `manifest`, Parquet's `_metadata` or Databricks' `_committed_*`, or Hadoop's `.NAME.crc` without its file. |
| Hidden data | A folder whose only data is in hidden files. |
| Duplicate data | Shards of two runs of one export (`-of-00002` beside `-of-00003`), or a file beside its copy (`plays (1).csv`, `plays.csv.gz`, or the same lines under a longer name). |
| Change feed | The first line that a column such as `_change_type`, `dbt_valid_to` or `_fivetran_deleted` marks as updated or deleted. |
| Iceberg or Hudi | Any such table, because its files may hold deleted rows. Export its current rows as Parquet. |

- pandas' `to_parquet(partition_cols=...)` and Spark's `mode("append")` leave an earlier write's
  files in place. Two such writes are refused if most pairs of a user and an item in one are also in
  the other, in the same partitions, and for Spark also the other way round. Two other files whose names differ only in a UUID, as DuckDB's
  do, are refused if they have the same pairs. Empty the folder first, or pass `--trust-files` if
  both should count.
- A partition with its own `_SUCCESS` can be loaded while the rest of its table is being written.
- If a file changes while it is read, or a folder while it is listed, the load exits with 75.
- A Parquet partition may belong to a Delta table, so `ingest` looks for a Delta log above it. If
  your credentials do not allow that, put `_SUCCESS` in the partition or name its files.

### Text files that are cut short

Parquet and compressed files show when they are cut short. Plain text does not, so `ingest` goes by
what the writer has left beside it:

| evidence | rule |
| --- | --- |
| Hadoop's `.NAME.crc`, or a size in Redshift's `manifest` | The file must end where that says. If it does, the rules below do not apply. |
| Two signs of a job: `_SUCCESS`, a name such as `part-3` or `data_3`, or other parts that end their last lines | The file's last line must end. Spark's full name for a part is enough by itself. |
| `_SUCCESS` beside an empty CSV or svmlight file | It has no rows if jobs leave such a file: `part-00000` of an export without headers, or any MapReduce part. Spark's later parts are refused. Any other is refused with `--full` or `--correct`. |

An empty part that these rules accept may still come from a failed copy, and so may a last line
without an end beside one sign of a job. So with `--full` or `--correct`, such a load is refused
**if it lacks a user whose stored row it would drop.** If the files are whole, pass `--trust-files`,
remove the empty part, or end the line. `--allow-drop` accepts it too.

Any other cut file has the same bytes as a shorter sound one. It loads, unless it would drop
too many users. To have every cut found, compress the export or write Parquet.

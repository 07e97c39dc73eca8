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
So Spark's `mode("append")`, run twice, is still summed. Nothing in its files tells a second run from a second day, and that is a limit.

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

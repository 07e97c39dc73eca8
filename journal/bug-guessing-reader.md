# The reader guessed where two readings fitted

**Found by** an independent, model-run test of the connectors. Unless noted, each load exited with 0.

| how it showed | cause | fix |
| --- | --- | --- |
| An erased user came back as `1.2345678E7`. | The pattern for floats needed a sign in the exponent, which Java does not print. | With a decimal mark, any exponent counts. `12e345` may be hexadecimal, and still loads. |
| `null` among UUIDs became one heavy user, and one word among the ids let `7.0` through. | Both were looked for only if all other ids were numbers. | Hashes count as numbers do. For users, most are enough, and a gap is also refused if no other id is a word. |
| Days in float32, and a day's last nanosecond, landed on other days. | Every number went through float64's text. | Digits are read as integers. float32, and text with an exponent, are refused. |
| A Parquet part of 0 bytes made `--full` drop half of the users. | `_SUCCESS` excused any empty file. | It excuses only plain CSV and svmlight, and not in a load that drops rows. |
| A part that was cut within its last value loaded. | Nothing shows it in a file by itself. | Beside `_SUCCESS`, the last line must end. A lone file still cannot be told from a sound one. |
| Stale and missing parts passed beside Redshift's manifest, `_metadata` and `_committed_*`. | Only the first was checked, and only without subfolders. | `inputs/manifests.py` compares each list with the files that the walk found, also for a named partition. |
| Two partitions of a Delta table were read at two versions. | Each path opened the table anew. | A load keeps the first version that it saw. |
| An empty checkpoint hid an empty commit. | Checkpoints were counted by name. | One counts only if all its parts have bytes. |
| A Delta partition in S3 was read as plain Parquet. | Arrow looks for a folder on the first page of keys only. | "Not found" is confirmed by a whole listing. |
| `eventdate=` folders of expired days counted as today. | Only known names were checked. | A whole date counts under any name but a role's. |
| `_region=eu` was summed with `region=eu`. | No name with `=` was hidden. | It is hidden beside partitions without an underscore. |
| Past versions in a dbt snapshot were summed. | The markers were a list of vendors. | Any tool's column for deleted, current or valid-to counts. |
| A first line after a byte order mark was dropped as a header. | Only `utf-8-sig` removes the mark. | It is removed from the start of each line. |
| 600 lines above a wider header were dropped as a title. | Any line of another width was a title. | A title must be prose or a label. |
| `ann,shirt\|red\|42` was split at the pipes. | A reading with values beat one with pairs. | It is refused if a tab, semicolon or comma splits every line too. |
| `customer_name` beat `cust_id`, and two files took their items from different columns. | Unknown names were ignored, and each file chose alone. | Both are refused. |
| XGBoost's `label:weight` became an entry. | Every pair was an entry. | It is refused if only first pairs break the order of indices. If none does, the file is also a sound one without labels, and loads. |
| DECIMAL values were refused as other lines than the same CSV. | Arrow's cast is off in the last bit. | They are cast through text. |
| An erasure of a table with only users was refused. | It was opened as any load. | It reads the users alone. |
| An archived object gave exit code 75. | Arrow writes a store's error into the read's buffer, and we read 8 bytes to name the cause. | We read 64 KiB. An object shorter than the error still gives 75. |

**Tried and dropped.** A first version also refused `1e5`, and an item `NA` among names of one
length. Two older tests showed that both are real names, so items keep the stricter evidence.
Refusing an empty CSV part beside parts with headers, and gap words as the
only items: the tests have sound exports of both kinds. A pipe is no rival to a comma, because of
ids such as `auth0|17`.

**What the fixes broke.** A second independent test found that the new erasure took a column of items
named `account` for the users, dropped an odd first key as a header, and still read
`request_id,cust_id` by order. A table of entries is now read as a load reads it, and in any other,
only a name or an option picks the column. That test also found deletion dates such as `1/5/2027`
passing, and sound folders refused for `run=DATE` below a day or for a `_metadata` in JSON.

**Tests.** `tests/inputs/test_no_guesses.py`, and the last two of `tests/inputs/test_outages.py`.

**Cost.** In a store, one more listing for each name that is not found: five for each folder above a
load. DECIMAL values take a detour through text. Some files that were read rightly by luck now need
an option.

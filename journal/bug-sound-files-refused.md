# Sound files were refused, and an outage was no reason to retry

**Found by** an independent, model-run test of loading.

| how it showed | cause | fix |
| --- | --- | --- |
| A CSV file of over 8 MiB with `\"` and line breaks in a field was refused. | Blocks ended by a count of quotes, escaped ones too. A `12"` outside quotes did the same. | A block that ends inside a field takes the rest of its record from the next. Other blocks end where they did, which old additions' digests depend on. |
| `plays.parquet.gz` "cannot be read as gzip". | The test for emptiness went by the name. | Only text is decompressed. |
| A store's 503 while a Delta table's partitions were listed gave a traceback and exit 1. | Only two of deltalake's calls had their errors translated. | All do. |

**Test.** `tests/inputs/test_whole_files.py`.

**Cost.** One more pass of a regular expression over CSV blocks that have quotes.

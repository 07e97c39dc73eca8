# Files that were misread with exit 0

**Found by** independent, model-run tests of loading and of storage; the stray quote is from the project's own records.

| how it showed | cause | fix |
| --- | --- | --- |
| `track` outranked `song_id`, and `product_name` outranked `asin`. | The search ended at the first list of names with a hit. | Two known names are a doubt, unless one is the role itself, as in `item_id`. |
| One time from before 2001 made a column of times the values. | Every sampled value had to have ten digits. | Most must, and nine count. |
| Under pandas' header `0,1,2`, the line (0, 1, 2) was dropped. | It was taken for a repeated header. | It is refused, with the options that load it. |
| A second header `item_id,user_id` loaded as a line, and the lines below it were swapped. | Only the first header's exact reverse was looked for. | Any line of columns' names is refused. |
| A stray quote that a later line closed merged the lines between. | That is valid CSV. | It is refused if those lines also look like records, unless `--quoting` says which is meant. |
| A German TSV file's `1.500` was 1.5, even beside a part with `2,5`. | A point was assumed for each file without semicolons. | It is assumed only between commas, or if every value has three decimals and no other file has a decimal comma. |
| A first line of data that began with `# ` was dropped. | It was taken for a comment. | Quoted, it is data. Otherwise it is refused if its fields are like the next record's. |
| `"ann"` and `"ann "` became one user in spite of `--verbatim-ids`. | Fields are trimmed, which no page said. | With that option it is refused. Not trimming would have changed loaded keys. |
| Ids like `7.0` doubled the users from Parquet. | Only CSV ids were checked. | All text ids are. |
| `a.csv` beside `a.csv.gz` counted twice. | Only links were compared. | Such a pair is refused. |
| Parts 0 to 11 of a matrix were numbered 0, 1, 10, so an erasure hit the wrong row. | Files go by name. | `ingest` refuses that order. Sorting by number would have given loaded rows other keys. |
| A dated folder that was named itself, or `2027/01/05/`, was not held against `--day`. | The first was excused as perhaps the night of the export, and the second was not known. | The last date in a path counts, unless a partition gives the day. |

**Test.** `tests/inputs/test_one_reading.py`.

**Cost.** Such loads need an option. In one run each on 3M lines, checking took 3.4 s of CPU for 2.3 with CSV pairs of text ids, and 1.4 for 1.2 with Parquet.
With 600,000 lines of which a third have a quoted line break, it took 1.5 s for 0.5.

## What a test of these fixes found

It was independent and model-run. A tab-separated export with `1.500` in one part and `12` in another summed to 22.5 for 3,519, since a fixed format was judged by one block.
Whole numbers are now noted across the load, and refuse the assumed point. The test is in `tests/inputs/test_sound_exports.py`.

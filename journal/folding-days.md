# Folding a row's days

## The problem

With a window, a row is the sum of about 25 daily records from 83 files or more. In the profile of `benchmarks/night.py --quick`, reading and folding them took 23 of a private night's 87 CPU seconds.
Each row was decoded, radix-sorted in four passes, summed as expansions, written as a plain record, packed, and decoded again. The records were ordered by a stable sort of their hashes, and then twice by key.

## The roofline

An entry is stored in 2.3 to 2.8 bytes, which take 0.45 ns to read from the page cache and check. Decoding a single long record of counts takes 1.5 ns.
Placing an entry needs a bit set, a bit count and two stores, which is about 1.5 ns (estimated). So the floor is about 3.5 ns an entry, plus a few cache lines for each record.

## Decision

`segments/versions.py` chooses the records that count, in one walk from each row's newest version back. `segments/unpacking.py` decodes them and sums them straight into the CSR arrays.
Values start as ones, and a row that does not fit widens them to uint8, uint16, float32 or float64. So the type depends on the sums alone.

**Columns are ranked, not sorted.** Each entry sets its column's bit. Its place in the row is then the number of bits before that one, which takes no branch.
If the bitmap would have more than four words an entry, the high bits are ranked first, and the next level has a word only for those that occur. One routine thus serves 1% fill and 1,500 of 30M columns.
Sums are made in float64 with a test for rounding. Only a row that fails it is summed again as expansions, in the old order, so no bit of a shard or a file has changed.

| option, not built | why not |
| --- | --- |
| a merge of the 25 sorted records | It takes five dependent comparisons an entry. |
| a dense array of sums, read back through a bitmap | At 0.64 bits a word the loop's branch is unpredictable, and 8M sums do not fit a cache. |
| a CSR matrix for each part, joined at the end | A shard of ones would need 8 bytes an entry, where it has 5. |

## Measurements

All are processor time on a Zen 5 virtual machine whose 32 cores had a load of 30 to 45, which moved single figures by up to a half.
These are ns for each entry of the result, on one thread, from files in the page cache to CSR. Old and new alternated three times, and their digests agreed.

| rows | 0.6.0 | now | now, AVX2 (one run) |
| --- | --- | --- | --- |
| 25 days of 75 counts, 200k columns | 32, 20, 29 | 6.5, 6.1, 7.3 | 8.2 |
| 25 days of 19 counts, 50k columns | 55, 50, 53 | 11.1, 9.6, 11.4 | |
| 25 days of 2,800 counts, 8M columns | 24, 16, 24 | 7.9, 6.1, 6.0 | 6.3 |
| 25 days of 60 counts, 30M columns | 36, 24, 35 | 11.4, 9.9, 10.2 | 9.6 |
| counts, with items on many days | 48, 45, 46 | 9.1, 8.6, 11.3 | 10.2 |
| float64, with items on many days | 63, 55, 58 | 32, 34, 31 | |
| one record of 70,000 ones | 1.7, 1.7, 1.8 | 1.0, 0.9, 0.8 | 1.3 |
| one record of 50 counts | 7.0, 7.5, 6.4 | 4.9, 4.3, 4.3 | |
| one record of 1,900 float32 | 4.3, 4.3, 3.5 | 2.6, 2.6, 2.6 | |

The first two lines fit about 5 ns an entry and 100 ns a record.

| change | its own gain |
| --- | --- |
| ranks, and no records in between | 21.4 to 9.2 ns on the first line (one run) |
| decoding in whole vectors that may run past a record's end | 9.2 to 5.9 on that line, and 1.5 to 0.8 for ones (one run, so part of it may be the load) |
| ranks in loading, for shuffled rows of 65,536 | 19 to 22 ns an entry before, and 8 to 13 after |
| prefetching a batch's rows, for sorted rows of 4 | 118 to 177 ns an entry before, and 51 to 77 after |

The first change alone made long rows of ones slower, 1.46 ns for 1.27. The second mended that.

`python -m benchmarks.folding` also counts the event loop, and the files that come from the site's other nodes. At 2,000 entries a row, nine readings took 24 to 37 ns on 0.6.0, and now take 9.3 to 16.

**What is left.** At 8M columns the bitmap fills the L2 cache, and ranking takes 2.5 ns for 1.3. Ranking a range of columns at a time should win that back.

## The change between two cuts

A night need not fold at all if it can patch [a kept copy](lasting-tiles.md). `reading/changes.py` reads only the days that were loaded or left the window, and gives each row's difference.

- **No digests.** The first plan checked each patched row against the stubs of 0.6.0. But stubs were kept only for records of 512 entries or more, so for shorter ones the check would have read every day again.
  The change is exact by construction instead, and the stubs are gone. A seeded test compares patched and whole shards through loads, erasures, quarantines, compactions and new items.
  On 65 seeds, 2,751 of 3,315 changes were known, and all of those were right.
- **The holder keeps 20 bytes a row:** its hash, a salted second hash that tells colliding keys apart, its number of days, whether its values are counts, and whether an entry still waits.
  Without the days, a row whose last day left would look like any other.
- **Some rows are read whole:** those that were erased or quarantined, that waited for new items, or that change and have more than counts, since a rounded sum cannot be taken apart.
- **Some changes are unknown,** and the shard is then read whole. That happens if a held day is no longer stored, or was loaded again and may have been folded across the old cut.
  Without a window it also happens after a full load or a correction. So a nightly full export of mostly equal rows is laid out anew, where 0.6.0 reused its tiles.

With one day in and one out, the benchmark's change costs 0.4 ns for each entry held at 80,000 entries a row, and 1.5 to 3.0 at 2,000, in shards of 5M entries.
Summing is 0.2 ns of the latter. The rest is calls for each shard and arrays for each row. Finding all days' full loads in one pass, and matching rows by binary search, took such a shard from 9.1 to 9.8 ms down to 6.7 to 8.4.
Choosing a shard's files among 33,000 took 8 to 12 ms of the event loop, five times for each change. Testing the slots first brought that to 1.3 to 1.7.

## The stored size is unchanged

A daily count takes 2.8 bytes in records of 75, and 2.33 in records of 2,800. A day fills 1 column in 2,500, so a gap holds 1.6 bytes of information and a count 0.11, if items are equally popular.
An Elias-Fano code would thus save about 0.35 bytes an entry (arithmetic). It was not built: two copies and the tiles' 1.54 bytes already come to 6.2 to 7.1, under the goal of 8.

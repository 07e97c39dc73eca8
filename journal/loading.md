# Sort a load on the loader's disk before sending any of it

## Problem

Nightly files are lists of (user, item, value) in any order, often in time order. `replace` must see
a user's whole row at once, a bad line must save nothing, and a rerun must load nothing twice. Files
can be far larger than memory.

## Options

| option | why not |
| --- | --- |
| Send each chunk as it is read | A user's second chunk replaces the first, without a word. |
| `replace` at a key's first sight, `add` after it | Needs every key in memory and strictly ordered batches. A cut in between sees half a row. |
| Demand files sorted by user | Exports are not, and checking it needs every key in memory too. |
| **Sort chunks by key hash into a temporary file; a batch is one hash range** | Chosen. It costs 12 bytes an entry of scratch, and reading cannot overlap with sending. |

Only the last was built. It also checks the whole load before the first byte is sent, and its digest
gives the batches their ids for free.

## What was slow

CPU seconds for 8.8M entries, on a busy machine:

| step | first try | now |
| --- | --- | --- |
| Reading and sorting an npz | 1.8, with row and position packed into 64 bits and sorted. I had expected a vectorised sort; it took 85 ns an entry. | 0.9, with numpy's radix sort on 16-bit halves |
| Matrix Market, on the one thread that reads | 3.8 | 0.5, with blocks parsed on six threads |
| CSV, on that thread | 1.7 | 0.6 |

Arrow's `index_in` builds a hash table of the whole catalogue on every call, so items are looked up in
a sorted array of hashes instead, and confirmed by comparing the text.

## Ids from content are not enough

With ids that follow from content alone, loading file A, then B, then A again leaves B's rows and
reports success. For an erasure that is a privacy fault. So `replace` and `erase` count as a rerun
only while the load's last receipt is still the dataset's newest. `add` never repeats by itself.

## What rewritten sample files showed

Of 164 variants of five small files, as spreadsheets and people save them, three kinds loaded wrongly
without a word: ids exported as `7.0`, a headerless file whose value column was empty, and a file of
zero bytes. All three are now refused. `1.234` between semicolons is refused too, unless another
value in its block shows which mark is the decimal one.

## Guessing which reading is meant

An outside check of 0.1.0 found 31 small files that loaded wrongly without a word. Nearly all had one
cause: the reader scored each reading, took the best, and dropped the evidence against it. One ragged
line made the space outscore the comma. A column that no pattern excluded became the value.

| option | result |
| --- | --- |
| More patterns, one for each case | Not built. `candidate` had been passed over because it ends in "date": each pattern brings its own misreads. |
| Demand every option always | Right, but `user,item,rating` needs none, and people would paste options without reading them. |
| **Keep a reading only if nothing is left unexplained; else name the option** | Chosen. Names are lists of known words, so an unknown one costs an option and never a wrong load. |

What it costs: a space-separated file, and a value column with an unusual name, now need an option.

- Composing Unicode accents in ids would have made two spellings one. But an erasure names a key by its
  bytes, and would then miss the row. So such ids are refused instead.
- Ids that differ only in case get a warning, not a refusal: short base-62 codes do so all the time.
- `deltalake`'s `to_pyarrow_dataset` refuses deletion vectors and column mapping, so its `scan` is used.
- pyarrow's listing of a local folder silently leaves out a link that leads nowhere.

## New items

[reruns.md](reruns.md) covers entries that wait for their items.

Letting each site append by itself would need consensus on the columns' order. Asking the owner needs none,
and costs only that the owner must be reachable. `skip` needs no other site.

## Reading on all cores

Seconds to read and sort for `fit`, three runs each, in turns, on a shared machine with more work than cores:

| input | before | after | what was wrong |
| --- | --- | --- | --- |
| Parquet, 16M lines of integers | 2.4 to 3.2 | 0.7 to 1.7 | A first pass on one core listed the items. Now they are numbered as they come, and renumbered at the end. |
| Parquet, 16M shuffled lines of names | 7.0 to 8.5 | 2.0 to 3.9 | The same. |
| CSV, 16M lines of integers | 7.0 to 8.1 | 2.7 to 3.9 | The same, and integers were hashed as text. |
| 400 Parquet files, 4M lines | 8.7 to 9.4 | 1.3 to 2.6 | Each file was a chunk. |

More threads at first made it slower. `np.concatenate` gives up the GIL for every piece, so copying 33,000 rows
took 63,000 waits and 1.7 s on twelve threads, against 0.6 s on three. Arrow's `take` on the rows as byte strings
took 0.3 s. For the same reason, six compressed npz files of 33M entries took 6.0 to 6.9 s in chunks of 1M
entries, and 2.1 to 4.3 s in chunks of 4M. Reading tiny files side by side took 12 s instead of 1.4.

Arrow imports pandas, if it is installed, on its first conversion. That costs 0.45 s, so commands hide pandas from it.

## Rows of 80,000 entries

CPU nanoseconds an entry to read and sort 80M binary entries, one run each on a busy machine:

| source | before | after |
| --- | --- | --- |
| CSR in memory | 46 | 17 |
| npz | 60 | 18 |
| Parquet, in order of user | 47 | 23 |

The gain is from copying whole rows instead of sorting entries by their keys, and from storing no ones.
Batches of 10M entries instead of 2M loaded about 10% faster. They were left out: other boundaries need other
ids, and a rerun across the upgrade would then add its rows twice.

Coding a binary batch took 4.1 ns an entry at the loader and 4.6 at the node, against 2.9 to build its segment.
Blocks that stay in the cache, and the node's own kernels, made that 1.9 and 2.7.

The generator made 56M entries a second at this length, and under Zipf popularity half of its picks were
repeats. A sorted stream from geometric gaps would need no sort, but tastes would need a merge. Dropping
repeats without a branch was enough: 119M a second, or 90M with Zipf, whose flat head now grows with the row.

## A late export, without a window

Without a window, a load had no date. So the nightly script put Tuesday's late export over Wednesday's rows, and brought back a user who had been
erased in between, with no message. A run of such sequences against the expected rows found both. Datasets with a window got all of them right.

| option | why not |
| --- | --- |
| Leave out the rows that a later export has replaced. | Compaction forgets which load a row came from after 12 hours. A date on each row would change the stored format. |
| Have the script load the later nights again. | Their folders may be gone, and a crash in between would leave the old rows in place. |
| Allow `--day` without a window. | Its refusal there protects those who load daily increments and believe that they have a window. |

So `--as-of` dates the load. Erasures from that day on cover it, and it is refused if a later export is in.

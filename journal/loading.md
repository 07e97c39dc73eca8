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

# Tiles that stay from night to night

## Problem

At 4M x 8M and 1% fill, a night with 2% of the rows replaced took 266 s. It read all rows and laid them out for 47 s, and
spent about 40 s transposing them and moving them into [the grid](grid.md).

## Decision

A node keeps its tiles of both orders as a cache that no bit depends on. Nothing is copied or synced, and a restart empties it.

**Rows are named by their entries.** Beside each file, its holder keeps a stub of every record: the key, stamp and op, with a
64-bit digest in place of the entries. The ordinary fold of a cut's stubs gives each row's identity, so windows, full loads and
quarantines need no reasoning of their own. The digest is linear in whole values. An identity therefore survives compaction,
and a full load of the same rows. It has [a key](bug-crafted-digest.md) that no loader sees.

**Patches give the very arrays that laying out would.** The holder reads the rows that it lacks, copies the other runs, and counts the
columns from the result. Each cell gets the new rows' entries of its strips and merges them in, while the sites pool their moments.
So the products are unchanged, and nothing grows with the nights.

**Erased and expired rows are taken out with the same patches,** when earlier cuts become unreadable and before the node confirms
the erasure. Every node keeps the rows of the earliest readable cut, so holders and cells still agree on what is missing.

## Options

| option | verdict |
| --- | --- |
| Work out the changed rows from the receipts | Windows, full loads, quarantines and waiting entries are each a way to a wrong night. |
| Name a row by its records' stamps | A nightly full load would change every row, and compaction every sum. |
| Base tiles, a map of live rows, and a delta | Saves the merge, but both products must then sum two parts exactly on every device, each pass pays for the delta's runs, and deltas need folding in. Not built. |
| Keep each shard's counts, and correct them | 8 MB more state a shard, to save 0.7 ns an entry. |
| Drop the tiles when an erasure is due | A site with daily erasures would never use them. |
| Keep thin rows' tiles too | On 3M x 8M with 100 entries a row, the snapshot was 1.4 s of a 52 s night. Stubs would be a tenth of such rows or more. |
| Keep the rows' scores on the parent | A night's first block shares its rounding with scouts that only that night knows. Splitting it still leaves a narrow pass, and adds a whole one after each commit. Not built. |

## Costs

CPU ns an entry, for one shard of the full-size job (1,300 x 8M, 2% replaced), as the least of four runs on a busy Zen 5:

| | from the rows | patched |
| --- | --- | --- |
| by row | 1.8, after reading and unpacking | 0.4 |
| the columns' counts | 0.7 | 0.7 |
| by column | 4.1, and 1.4 bytes over the network | 2.9, and 0.08 bytes |

Looking up each gap's code, where it had divided, took the merge by column down from 3.7 ns.

`python benchmarks/lasting.py --rows 1e5 --columns 1e6 -k 8` ran once on six one-thread nodes of a busy machine. Its night of 2% had the
same bits as after a restart:

| night | threads' seconds until the first Gram matrix | sent inside the sites, MB |
| --- | --- | --- |
| nothing changed | 5.6 | 1,261 |
| 2% | 6.5 | 1,352 |
| 20% | 10.7 | 1,813 |
| 2%, after a restart | 10.7, besides reading | 1,773 |

On a site of ten nodes, six nights with two erasures between them laid out only the replaced rows, in both orders. The nodes held
2.9 GB after the first job and 3.0 GB after the last.

## Limits

Tiles last in crowded shards with 512 entries a row or more, whose weighted values are ones or whole numbers up to 127. IDF, a nearly
constant column, or rows that privacy scales down rule that out. A shard in which 30% of the rows are new is read whole.

The grid of such rows is planned alike for cold and warm jobs. In a model of the full-size job, a night's noise moved 0 to 7% of the
strips, and only those are fetched. Other shares of the sites give most strips other holders, and moving their cells cost one
night 49 s on real machines. So a node now goes on with the strips that it has kept, and sends their sums to the new holders.

# Packing rows

## The problem

An entry took 8 bytes on each of two disks and on the wire. At 1% fill a binary entry holds 8 bits, and the target has 3.2e12.
A row's code must also suit thin rows, and a client must write it with numpy alone.

## Options

Sizes of the first three are arithmetic, for geometric gaps. Only the last was built.

| code of the gaps | bytes at 1% fill | at 100 of 8M | |
| --- | --- | --- | --- |
| a byte, with an escape | 1.16 | over 3 | the smallest, but fitted to one density |
| LEB128 | 1.28 | 2.8 | a branch that fails on 28% of entries |
| Stream VByte | 1.33 | 2.7 | numpy needs a mask over four bytes an entry |
| low byte planes, a bitmap of the large numbers, and their other bytes | 1.21 | 2.6 | chosen |

The planes are plain vector loops in numba and numpy alike, and the widths are chosen for each row. With no low plane the same code
stores counts that are mostly 1, and with a float's bytes reversed it stores half stars in 2 bytes.

Rows are not stored as the kernels' tiles. Those depend on the shard's other rows, the weighting and the row cap, so one changed row
would rewrite them all. A job unpacks and lays out the entries that its nodes have not [kept](lasting-tiles.md), and sorts none.

Packing is a flag on a record, so files of format 1 need no migration: one reader takes both, and compaction packs them. A receipt
of 0.1.0 holds the digest of a format 1 file, which a retry rebuilds to the byte when the new digest does not match.

## Measurements

`python -m benchmarks.rows --nodes 2 --threads 2 --loaders 6`, binary rows of 80,000 entries in 8M columns, fsynced on both nodes.
The loader and nodes shared a 32-core Zen 5 virtual machine whose load was 15 to 30. Old and new alternated, three times.

| | 0.1.0 | packed | packed, 16M entries a batch |
| --- | --- | --- | --- |
| entries, a batch | 151M, 4M | 151M, 4M | 763M, 16M |
| bytes an entry | 8.01 | 1.21 | 1.21 |
| loading, M entries a second a node | 16, 31, 11 | 55, 69, 33 | 74, 58, 70 |
| shards, M entries a core-second, with fetching | 120 to 185 | 325 to 507 | 353 to 460 |
| the same in a fresh process | 20 to 64 | 47 to 242 | 50 to 73 |
| largest node, MiB | 1,538 to 1,549 | 605 to 680 | 2,121 to 2,177, of which two shards are 1,456 |

A fresh process must first touch its pages, which cost this machine from 0.1 to 0.8 ns a byte in a plain fill.

One run each: counts took 2.21 bytes and loaded at 40M a node, and shuffled columns at 27M. Rows of 100 entries with counts went from
8.33 to 3.92 bytes, but **their shards are slower**: 68 to 74M entries a core-second against 77 to 101M (two runs each).

On one core, a binary entry costs the client 3.4 ns to code. The node takes 4.1 to decode, 1.9 to pack and 0.9 to hash it, and 1.3 to unpack it.

## What else 80,000 entries a row needed

- **Radix sort** for unsorted rows and sums: 21 ns an entry for a shuffled long row, where the Shell sort took about 70 on short ones.
- **Slices.** Rows are plain only 262,144 entries at a time, so a batch needs its decoded size and about twice its packed size.
- **A page for each long row,** or a shard would read its neighbours' rows too.
- **Fewer ranges.** Each range of a file costs about 23 microseconds of Python. With 1,208 files, parts of 32 MiB gave 271M entries a
  core-second, and parts of 128 KiB a file 327M. Past 2,048 files, batches of up to 4 MiB are joined. At the full target a site would
  still have 33,000 files of 16M entries until its first compaction, or about 30 s of asking a node (arithmetic).

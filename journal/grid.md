# A grid for one product only

The figures that stand are in `docs/performance.md`. Those here are single runs on four-core virtual machines, whose
traffic inside a site moves at 100 to 190 MB/s a node and uses the same cores.

## Problem

At 1% fill, a pass multiplied for 15 s, and each node then sent its 8M x 254 partial sums, 4.5 GB, for 32 s. More nodes
did not help, since each sent as much. A sketch of a full grid, with both products on tiles of rows by columns, took 15 s a
pass against 34 to 40 on 16 nodes, and 21 s against 43 for the full target's share on 64.

## Options

| option | traffic a node and pass, 16 nodes | one-off | bits | taken |
| --- | --- | --- | --- | --- |
| Whole rows | 0.6 GB of coded step, 4.5 GB of sums | none | | |
| Both products on tiles, with scores summed as integers | 0.7 GB of partial scores, 0.2 GB of scores | both orders move: 7.7 GB | New arithmetic. Its unit needs a bound on the whole step, so nothing can start before the last strip | no |
| The same, with a fixed tree of float sums | as much, or four times that after a loss | the same | New arithmetic | no |
| Forward by rows, backward by columns | 0.6 GB of coded step, 0.2 GB of scores | one order moves: 4.4 GB | Unchanged: the backward sums were integers already | yes |

Each product has a split in which it needs no sum across nodes, and a shard was kept in both orders anyway. The two
grids of tiles were reasoned out and not built. The price of the choice is that every node still decodes the whole step, which takes
5.5 core-seconds a pass and does not fall with more nodes.

`grid.py` picks the number of groups from a model of bytes. It gives one group for 16 nodes at 1% fill, twelve for 64 nodes at
the full target, and two for 8 nodes of thin rows. It first chose whole rows for a warm night at 1% fill, whose backward product
then took 63 s. A warm night is now planned for two passes, or like a cold job where its tiles last.

## What the runs taught

| finding | change | effect |
| --- | --- | --- |
| With 2 GiB a node, each 2 GB step went to a fresh mapped file. A guest's first touch of a page costs 1.7 s a GB there, and placing strips was 22 s of a job's 227. | The forward product takes ranges of columns in order, and goes on from the scores so far. The bits stay, the step is never whole, and multiplying overlaps the links. | Placing fell from 37 to 7 core-seconds. |
| Transposing from the gaps took 9.5 ns an entry: its second pass waited on a chain of loads. | The first pass lists each entry's place, and the second only writes. | 4.6 ns |
| For each of 23 members it also set up all 1,954 slabs, chosen or not. | Skip them first. | 61 to 40 core-seconds a node |
| While 4 GB a node moved, the gateway's round trips rose to seconds, and its links were called cut 44 times. | The gateway of a large site takes no shards or strips, and links are more patient ([filling-links.md](filling-links.md)). | No false alarm in the next job of 101 nodes. |
| The planner gave one site 2.3 times another's strips, on noisy link speeds. | Equal shares unless the modelled gain is a fifth. | |
| 16 weighted probes took 70% of the time of 254 directions, as their scales forced the float loop. | They are rounded like any other block. | Not timed at full size. |

At 4M x 8M, a round fell from between 65 and 117 s to between 29 and 40 s. It is now bound by the slowest node's two products:
15 and 10 ns an entry there, which is twice what one quiet core takes. Moving the entries costs about 40 s, once.

## Reading rows from the local disk

A third copy of the pages that a shard reads would be safe, as files never change, but the full target's disks have no room for it.
So one of the two copies moves to where it is read (`dataflow/homes.py`). Letting compaction write there at once would have sent each
step's whole output to one node, so the repair loop moves the files afterwards. That saves the network, about 30 of a snapshot's 50 s.
The saving is an estimate: the test machines' disks had no room to compact 4M x 8M.

Long rows that have not changed are not read at all: see [lasting-tiles.md](lasting-tiles.md).

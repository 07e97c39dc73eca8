# Short rows took 2.7 GB under a budget of 1 GiB

**Found by** an independent test of the documented limits: 500,000 rows of 8 entries at k = 200. The plan said that a third of the budget would do.

**Cause.** A shard has up to 65,536 rows whatever k is, so one block of its scores had 70 MB. A task of a private sum loaded every block of the basis and made several more, and five such tasks ran at once.
The plan and the node sized tasks only by strips of columns and by a shard's entries.

| option | verdict |
| --- | --- |
| Fewer tasks at once | One alone takes 1.1 GB. |
| Fewer rows in a shard at a large k | It changes every result's bits, and models of one dataset could no longer share their tiles. |
| Pieces whose size follows the free memory | One product goes through BLAS, so bits could then follow the node. |
| **Pieces of a fixed size as the units of all blocks over the rows** | Chosen. |

**Fix.** Each line of such a block follows from its own row, and private sums are of integers. So the solver works on pieces of about 4,096 rows, and nothing in it changes but the units' numbers (`dataflow/pieces.py`).
Scores are still made and stored by shard, and a piece reads its lines from the file. For that, all scratch files have a checksum for each 64 kB.
The tasks that still take a whole shard are counted: they run only as far as they fit, and the plan's least memory has the largest.

An open job had the same fault, and took 1,761 MiB on these rows. Its sums of floats are cut by shard, so pieces would change its bits. But its Gram matrices and mixes go through the basis block by block.
So where the scores are on disk and too large for one task, it now reads one block at a time.

**Result.** The same shape took 875 MiB in a cold job and 924 in a night. No bit changed.

**Tests.** `tests/limits/test_pieces.py`, and `python -m benchmarks.limits tall`.

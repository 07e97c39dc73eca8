# Memory for work on whole shards

## The problem

[The first large run from disk](streaming.md#whole-jobs) showed three faults. One node held 2.9 GB on a budget of 0.97. The others passed that budget by a tenth,
and smaller nodes by a quarter or more. And most threads stood idle while the rows were patched and measured.

## The node that held three budgets

We first blamed the heap that the load had left, since it was trimmed only during jobs. But loads pass through all nodes, and only one was large.

The leader guesses the number of shards from ever more of the first rows, until the guess is sure. That site had rows for 520 shards, so close to the border at 512
that the sample grew to its limit: a sixteenth of all rows, folded in one piece. Its 2.7e8 entries take 2 GB, which is the excess. We did not repeat that run.
For a site of the target, the same sample would take 250 GB.

The sample is now counted in pieces of at most a quarter of a shard, and no piece is read twice. It ends at a quarter of one node's rows,
since a wrong guess only has each node read its own rows again. The heap is now also trimmed between jobs.

## Small nodes

The budget set 200 MiB aside for the libraries, but an idle node holds 290 to 370 MB after a job, of which 90 are mapped code. Also, a job always got three quarters of the budget.
Now 320 MiB are set aside, a job's least share is 192 MiB, and the limit at which the heap is trimmed counts the mapped code.

| `benchmarks/from_disk.py`, private, k = 32 | budget, MB | peaks of the three nodes in all jobs, MB |
| --- | --- | --- |
| before, 5e8 counts | 537 | 689 to 710 |
| after, 8e8 counts | 644 | 533 to 638 |
| after, 1e9 ones | 752 | 667 to 693 |

Each node also has some vectors over all items, for which the budget had 32 bytes a column. With 8M columns, a private job's took about 130 throughout, and 100 more
while it counted the items. It now gets 160, and the rest fits the room of the products, which do not run then.

A budget under about 0.6 GB can still be passed. Without the least share, such a node would send every array to the disk, and its libraries alone would fill most of the budget.

## Tasks on shards

The room for running tasks is sized for strips, and is about a tenth of the budget. A shard of the target has 1.3e8 entries, so a node with 5 GiB had room for one task,
which read and computed in turns. These are the peaks of one task, as the growth of the resident set:

| | 2,048 x 400,000, ones | counts | 1,640 x 8M, ones | counts | now claimed |
| --- | --- | --- | --- | --- | --- |
| laying out, bytes an entry | 6.1 | 9.1 | 5.2 | 8.6 | 6, 9, or 24 for floats |
| patching, over the tiles' bytes | 2.8 | 2.7 | 2.5 | 2.3 | 2.5, and 24 bytes for each changed entry |
| going through the pieces, MB beside the tiles | 10 | 9 | 7 | 7 | the tiles' size, up to 32 MiB |

| option | why not |
| --- | --- |
| Claim less than a task needs, as the last release did for two of those. | The budget no longer holds. |
| Size the room for shards. | The rounds would lose that memory too, and by our count the dense blocks of a small machine would then spill. |
| Read a shard in slices. | It serves the tallies, but neither laying out nor patching. |
| **Let the cache lend its memory.** | Chosen. Work on shards comes before the dense blocks exist, so the cache has only tiles then. |

Tasks may borrow two thirds of what the cache has free. If some tiles are on disk anyway, the others count as free too, and leave the memory when a task needs it.
So a job whose tiles fit is not made to spill. One task of each kind may always run, since a task can have to wait for a damaged shard to be made again.

## The clock

Folding, patching and staging ran on the job's threads, but were called by the stores, and so were outside the job's clock. The timeline showed them as waits for the disk.
A context variable now carries the job's account into whatever a store computes for it. It counts neither a load that runs meanwhile, nor the time for which a thread waits for work.

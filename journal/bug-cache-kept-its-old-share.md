# The cache kept memory that others had come to need

**Found by** a review of the known issues, and by two nodes that passed their budget of 11 GB in a job at 40M x 8M.

**Cause.** A job's share of the memory was worked out when its attempt began, and a lower limit only kept new values out. So a version that was loaded for scoring, or a second job's vectors, came on top.
The two nodes had each been through two failed attempts, whose [memory was not freed](bug-large-k-deposed-its-leader.md).

The plan's least memory also left out the matrices that grow with k squared when it compared with the machine's memory, and counted a cold job's, though its nights have more scouts.

**Fix.** A node works its shares out five times a second, counts a version from the moment that it begins to load, and moves what is over the limit to disk. The plan counts a night's matrices, in both comparisons.
Jobs also leave six times the size of the site log's checkpoint to its tables, which no budget had: 20M erased keys are 140 MB of it. That factor is an estimate, from the copies that a node holds.

**Tests.** `tests/limits/test_room.py`, and the tests of budgets in `tests/engine/test_large_k.py`.

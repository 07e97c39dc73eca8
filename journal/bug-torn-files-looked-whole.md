# A node whose files were empty counted as made good

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A node started on a disk whose row files had length 0, as after a move and a power cut. It was ready, and no file was short of a copy. Replacing the next node lost rows.

**Cause.** The first sweep compared only names, for rows and for versions' blocks.

**Fix.** Before it is ready, a node reads each file of rows that has the wrong size, and each empty block. If its folder is a copy it reads them all, since a torn file can have the right size.

**Cost.** A node that starts from a copied folder is ready only once it has read its rows and versions. Not timed.

**Tests.** `tests/jobs/test_torn_disks.py`.

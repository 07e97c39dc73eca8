# One erasure filled disks that were a third empty

**Found by** an independent test of the operator's tools, on three nodes with real disks of 400 MiB.

**How it showed.** With the disks 62% full, erasing one user took them to 96%. The erasure never finished, and the site refused further loads.

**Cause.** The rewrite walks up the slots, and drops a file after its last slot. A load's file spans all slots, so nothing was freed before the last step, and the rewrite needed room for a second copy of all such files. The reserve is a sixteenth of the rows.

**Fix.** Before it walks a range of slots, the leader has the nodes delete their garbage and tell their free space. If the range's rows need over half of that, the files that cross its middle are cut in two, a few at a time, and each half is treated in the same way. A cut keeps every version, like a join, and is the same entry of the site log.

**What failed.** With only that, completely full disks still stuck. New files went to random nodes, so the free space drifted to one node, and a file needs two. Once room is scarce, each new file now goes to the nodes with the most.
A second independent test then stuck full disks of 200 MiB behind joined files of 31 MB, which were larger than the reserve. The reserve now covers the site's largest file.
Trimming the finished part off every file whenever space ran out was not built, since it rewrites the dataset once for each reserve's worth of rows.

**Test.** `tests/rows/test_small_disks.py`. The original case finished at 62% and at 99% full, each in about 90 s on a busy machine, of which 18 s are the wait for half of the deadline.

**Cost.** On disks over a third full, files that were never compacted are written once more for each halving. Rewrites of over 1 MiB ask every node for its room. A small node's reserve grows by up to one file.

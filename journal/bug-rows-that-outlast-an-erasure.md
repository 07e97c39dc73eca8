# A job's scratch kept erased rows, and one stalled read stopped jobs and erasures

**Found by** an independent, model-run test of the core.

**The scratch.** A site was cut off while a large job was `committing` there. An erasure was confirmed by every node, and the rows' values were still in the job's scratch files 75 s later.
Scratch went only when the job ended, and a job that may have committed cannot end without its home. Now a node drops all that it holds for a job whose cut can no longer be read, before it confirms.

**The read.** One copy of one file blocked on reading, as a bad sector does. A job ran on for ever, no dataset's erasure was carried out, and `status` said healthy. A node never gives up a call to itself,
and the watch on its disk saw only writes. Now a node that is slow to read its own copy turns to the other. That alone would lose one of its eight threads at each try, so a read that lasts 30 s also counts as a hung disk: the site goes on
without that node, and `status` names it. The watch alone was tried first, and stalled again once a second node had such a file. An erasure still waits for that node's word.

**Tests.** `tests/node/test_held_rows.py`.

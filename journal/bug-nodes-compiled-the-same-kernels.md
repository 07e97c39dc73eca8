# Nodes that first started together each compiled every kernel

**Found by** a walk through the manual's trial on one machine. Nine nodes on two cores took seven minutes to start.

**Cause.** Each missed the cache, and compiled for itself.

**Fix.** A node that misses the cache takes a lock on a file of the installation, and then looks again. A warm start takes no lock.
Compiling side by side, as the simulator does, would be quicker still, but takes 150 MB for each core, which a container may not have.

**Test.** `tests/node/test_warm.py`.

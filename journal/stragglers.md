# Slow nodes, hung disks and cuts inside a site

## A slow node

This was the first design. [Slow machines](slow-machines.md) has the one that replaced it.

Four large jobs without faults called a node slow five times, and each call cost a replay. The sign was the threads' share of a
core since the attempt began. That also falls when they wait for the interpreter, for pages or for the node's own transfers. And it is slow
to move: after 60 s of work at full speed, a node at a third needed three more minutes to fall under a half.

Falling behind now only starts a trial. The node and three peers repeat one matrix product for 0.3 s on one thread, and the node
is slow if it reaches under 0.45 of their pace three times. The price is that a node which only pages slowly keeps its work.

Two trials in a row, on all threads, failed on 101 machines. They took 46 core-seconds of a 220 s job on one node, and called sound nodes slow
while the snapshot saturated their cores and networks. So the three are spread over about what a replay would take, up to 15 s. Trials that find nothing come
more and more rarely, and no work moves during the snapshot or the publishing.

Running the slow node's tasks twice was not tried: a task needs its node's tiles and scores, so a second copy costs the same replay.

## A hung disk

Each block waited a minute for it. Timeouts in each store would have been three changes, and would have left a hung leader in charge.
Instead the node says in the site log that its disk hangs, and counts as down, which every store already handles. One long write is
no proof, so a small one is tried beside it for 6 s. Only one node is left out in this way: if several hang, the load is the likelier cause, and two
absent nodes can make rows unreadable.

## A cut between two workers

Both ends stay live, so every attempt failed in the same way. Before an attempt, each node now tries the peers that it has lost, and
one end of each cut is left out. Calls to a node that fell silent fail at once until it answers, or each block's second copy
would wait for a timeout. Inside a site, TCP gives up after 7 s instead of 20.

## Measured

`python benchmarks/stragglers.py`: 300k x 100k, k = 100, open, two simulated sites of three nodes, on a busy machine. The job takes
12.6 to 14.6 s. Each fault strikes in round 1, in one run, and the bits were the same.

| fault | seconds more |
| --- | --- |
| a cut between the workers | 3.7 |
| a worker's disk hangs | 0.6 |
| the leader's disk hangs | 9.5 |
| a worker at a third of its speed | 10.1 |
| the leader at a third of its speed | 10.4 |

The simulator's cut ends a connection after 2 s, so a real one costs about 5 s more. A large job waits up to 15 s for
evidence that a node is slow, and then replays, so it may lose over 20 s. That has not been measured.

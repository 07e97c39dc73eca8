# Moving work and the lead off a slow machine

## The problem

A job of 9 s took 24 s with a leader at a fifth of the pace, and 35 s with a node that stalled for 2.4 s in every 3. In [the first design](stragglers.md),
only one job's leader knew that a node was slow. So the node kept the lead and its reads, and each job had to find it again. A node that stalled
was never silent for long enough to count as down, and was never called slow.

## Options

| option | verdict |
| --- | --- |
| Count a slow node as down. | Rejected on paper. Its files would be copied, and one real failure could then make rows unreadable. |
| Go by the speeds that nodes log. | They are too rough: on a busy machine they accused idle, equal nodes about 80 times in 150 s. They only start trials. |
| Measure stalls by the event loop's lateness. | Rejected on paper. A busy leader's loop is late too. A thread that only sleeps is not. |
| Run trials on the threads that compute. | Dropped, since they would queue behind a slow node's tasks. A node that gets all its cores is judged by CPU time instead. |
| **Each node judges itself against its peers, and logs the verdict.** | Chosen. Jobs, elections and stores read one fact. |

Work now also moves during the snapshot and the publishing, since repeating one costs less than running it at a fifth of the pace.

## Results

The stalling node's short job went from 7.7 s to 11.5 s. [The figures](../docs/performance.md) for jobs of 43 and 47 s are 2.6 to 13.9 s more.
Before a node's shards went to the least loaded of the others, four runs on an overloaded machine gave 31.1, -1.1, 3.6 and 28.3 s more, on about 73 s.
Those runs were too noisy to say what that change gains by itself. A working node was found in about 2 s. An idle leader was found in 22 s, and cleared 20 s after it recovered.

No node was called slow wrongly. With 11 nodes and three busy loops on two cores, 55 trials gave paces of 0.71 to 1.87. With 64 idle nodes on an overloaded machine,
7 of about 80 first trials were under 0.45, and none of the second ones. Those trials at first raised the site's use to 4.4 cores,
so a logged speed that trials have contradicted now starts no more of them for a minute.

Jobs of 68 to 89 s were run later, on a machine whose load was between 1 and 4 times its cores. At four nodes, private jobs met the goal in all four cases,
with 16 to 34% more. At three nodes, four of six runs met it, two of them by under a second. A private job with a steadily slow worker took 47% more, 8 s past the goal.
That is the cost of doing without the node, and even a perfect share for it would only just meet the goal, as below. The other miss, of 86% more, fell in the peak of the load.

## Limits

- Three nodes with one at a fifth have 2.2 of their 3 shares of power. A job that only computes there takes 36% longer at best, and 50% without that node.
- The trial is a matrix product, so it does not show a slow disk or network. Those [now have trials of their own](bug-slow-disks-and-networks.md).
- The simulator slows a node by capping its share of a core. Where its peers get little more, it is not slow, so the tests make up steady timings.

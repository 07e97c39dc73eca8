# A node with a slow disk or network was never called slow

**Found by** the project's own records.

**How it showed.** A node whose every write took half a second kept its share of each job, and could keep the lead. Status did not name it as slow.

**Cause.** The only trial was a matrix product.

**Fix.** About every 40 s, each node times the sync of one block of 1 MiB, and its trip to a peer and back. If either takes over 0.1 s, it repeats that together with three peers. Under an eighth of their pace in four trials in a row, it declares itself slow, with [the same effects](slow-machines.md) as a slow processor has.

| option | verdict |
| --- | --- |
| Go by the time that a job's nodes wait for transfers | A slow link lengthens that at both of its ends. |
| Start a trial after each long write | The trial would then measure the node's own queue. For that reason, none counts in which the process used a quarter of a core. |
| Take a node's mean time to its peers | The slow node would raise everybody's. The best time depends on the node alone. |

The limits were chosen to be cautious, and were not fitted.

**Cost.** Each node writes about 2.4 GB a day for its trials, and sends twice that inside its site. A device that slows down while its node computes is found only once the node waits.

**Not checked.** The slow disk is a delay in a real node's writes. The slow network was simulated only in one process. A disk whose reads alone are slow is not found.

**Tests.** `tests/engine/test_slow_devices.py`.

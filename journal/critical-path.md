# A critical path that is carried along, not reconstructed

## Problem

A job of 393 s computed for about a minute, and its bytes needed 74 s. The timeline had averages of computing, disk and
transfers, which overlap, so nobody could say what the rest waited for.

## Choice

A node's event loop acts only when something has ended. So each node keeps one path, that of what ended last, as seconds by
kind. Whatever starts next copies it, and calls and replies carry it. The path that reaches the end of a phase at the leader adds up to that
phase's wall time. Only this design was built; the last column is reasoning.

| question | choice | what was turned down, and why |
| --- | --- | --- |
| Where is the path found? | As it grows, in `runtime/trace.py`. | A log of spans needs clocks that agree, collecting after a crash, and memory that grows with the job. |
| What caused a step? | The node's last event. | Exact causes need a hook in every callback of the loop. Two events in one turn of the loop may be mixed up. |
| Work that queues for a thread | It continues the work that it queued for. | Charging the queue to the work itself blames a small copy for a long product. |
| Across sites | A message says when its author had it ready, in 3 bytes. The rest of the wait is "other site", and continues in that site's own timeline. | Sending whole paths would show other sites a breakdown of work that depends on the rows. A full time stamp took small messages from 35 to 44 bytes of overhead. |
| The loop's lag | A timer of 10 ms measures it, and it is taken out of other waits. | Otherwise it passes for the network. |

"Link bytes" includes the ledger and every queue between the two gateways. A path that crosses the start of a phase is scaled,
since it does not keep the order of its waits.

## Measured

`python benchmarks/critical_path.py OUT/manifest.json` prints it. Seconds at the first site, one run each:

| job | all | computing | disk | site network | event loop | link bytes | round trips | other site | unexplained | outside the timeline |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Gowalla, k = 64, open, six simulated sites | 5.8 | 1.2 | 0.1 | 0.2 | 0.2 | 0.3 | 2.1 | 1.2 | 0.00 | 0.5 |
| 300k x 200k, k = 200, open, three sites on real TCP with CUBIC | 39.5 | 6.7 | 1.0 | 3.0 | 1.3 | 12.9 | 2.4 | 11.8 | 0.06 | 0.5 |

Small jobs wait for round trips. A request that leaves when its round begins can cost one more crossing, so the messages that
recur are now asked for a round ahead. That should save up to a twentieth of a small job, which was too little to measure on a busy machine.

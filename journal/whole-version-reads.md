# The cost of reading a whole version

## The problem

A full-size version is 6.4 GB, so 300 readers move 1.9 TB a night. At 5 CPU ms a MB, that is nearly 3 CPU hours.
The goal was a fifth of the cost at 23cf76c, while a node dies, with every byte still checked.

## Measurements

`benchmarks/whole_reads.py` starts all readers at once at a site of three nodes, and kills the leader a third of the way through.
All figures are CPU ms for each MB, on an AMD EPYC that other work overloaded, with Python 3.11 and OpenSSL 3.0. No reader got a wrong result.

| run | at the nodes | at the readers |
| --- | --- | --- |
| 23cf76c, 300 readers of 80 MB in four processes | 3.31 | 4.86 |
| 23cf76c, 40 readers | 3.67 | 5.39 |
| 83d0319, 40, 100 and 300 readers | 3.77, 3.94 and 4.43 | 5.27, 5.93 and 7.78 |
| 83d0319, 12 readers of 161 MB, each in its own process | 3.70 | 4.09 |
| TLS alone, on a blocking socket | 1.00 | 0.88 |
| TLS alone, over buffers, with a system call for each 256 KiB | 0.68 to 0.86 | 0.73 to 0.90 |

The first wrong guess was that the nodes bear most of the cost. The second was that fewer system calls would halve the cost of TLS: at the reader they gain nothing.

| one operation, timed alone | cost |
| --- | --- |
| SHA-256, which the node and the reader each run on every block | 0.62 |
| AES-256-GCM in Python's OpenSSL, which is part of TLS above | 0.35 |
| touching fresh pages | 0.68 |
| CRC-32 | 0.21 |
| reading a cached block of 13 MiB whole, or in pieces of 256 KiB into one buffer | 0.14, or 0.05 |
| GMAC, from the `cryptography` package | 0.04 to 0.06 |

So a fifth of 23cf76c is 0.66 to 0.73 at the nodes, which is what TLS costs with no file, no check and no HTTP.
At the readers it is 0.97 to 1.08, and TLS with the digest takes 1.35 or more.

## What was saved

Single runs of 40 to 60 readers, on a busy machine:

| change | at the nodes | at the readers |
| --- | --- | --- |
| a34d072 | 3.61 | 9.17 |
| A node checks a block's SHA-256 once, and its XXH3 on later reads. Requests that overlap share one checked copy. | 2.83 | 8.68 |
| A reader no longer codes a block anew, to drop its spares, unless it will cache it. This run had twice the processes. | 2.36 | 7.49 |

Released readers do not ask again after a wrong digest, so the node must still check every read. In a profile, nearly all of the readers' rest is in `SSLSocket.read`.

With all 300 readers, little of that gain shows, and the goal is missed. These runs took turns, at a load of 20 to 53 on 32 cores:

| commit | at the nodes | at the readers |
| --- | --- | --- |
| 23cf76c | 4.92, 5.54 and 4.37 | 11.80, 11.34 and 10.00 |
| 101b5106 | 4.00, 5.40 and 3.69 | 8.57, 13.64 and 8.21 |

So both sides together took 0.75, 1.13 and 0.83 of the time of 23cf76c.

## What could still be saved

None of this is built. The gains are estimates from the table of operations.

| where | change | estimate |
| --- | --- | --- |
| node | Send cached files piece by piece, not through a buffer of the whole block. | up to 0.8 |
| node | Copy a block that whole reads keep fetching from a neighbour, as lookups do. A third of the reads go through one at three nodes, and nearly all at 64. | unknown |
| reader | Decrypt all records that have arrived in one loop. Now each 16 KiB passes through `http.client`'s buffered file, and threads trade the interpreter lock each time. | up to 2 |
| reader | Receive into memory that is reused. | up to 0.7 |

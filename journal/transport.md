# Moving arrays between a site's nodes

## Problem

In every round, each node sends its partial sums to the nodes that hold the blocks: tens of GB of int32
at the target size. The same process must answer the site log's heartbeats and readers' lookups. The
traffic carries rows too, so it must be encrypted.

Python's `ssl` handles one 16 kB record per call and takes the interpreter lock each time. On the event
loop, a 16 MB array also stands in front of every heartbeat on its connection.

## Options

Three node processes on one 32-vCPU AMD EPYC virtual machine, which had other work running. Each sends
16 MiB arrays to both others, two at a time, while a small call is timed every 5 ms
(`python benchmarks/rpc.py`). Rates are for one node, each way.

| design | GB/s | CPU s per GB | small call, median |
| --- | --- | --- | --- |
| arrays inside frames of the TLS connection, on the event loop | 0.17 | 5.8 | 320 ms |
| sealed lanes, 512 KiB chunks, each transfer started by the sender's event loop | 1.3 to 1.6 | 2.1 to 2.5 | 2.4 to 2.9 ms |
| **sealed lanes, 2 MiB chunks, a sending thread for each lane** | 2.1 to 2.8 | 1.7 to 1.9 | 1.4 to 2.8 ms |

The first row is today's code with `INLINE_BYTES` and `MAX_FRAME_BYTES` raised. It copies each frame
several times, so a tuned version would do better, though never past one core. The second is the commit
"Add configuration, identity, transport and the client connection".

Two options were not built. Blocking TLS sockets on threads would take the interpreter lock 65,000 times
a GB on each side. Kernel TLS needs a module that this machine lacks.

## What was wrong in the first guess

We chose 512 KiB chunks so that a chunk would stay in the L2 cache between the cipher and the socket.
`perf` showed that the cipher and the copies were not the limit: with 1 MiB arrays they took 13% of the
samples, and waking threads took 27%. Each release of a contended interpreter lock is a wake-up, and
wake-ups are slow in a virtual machine. Larger chunks and fewer hand-offs raised the rate by two thirds.
In one run, 4 MiB chunks gave 7% more than 2 MiB, for twice the scratch memory on every lane.

Raising glibc's `mmap` and trim thresholds, to reuse pages, gave nothing in three alternating runs
(2.69, 2.78 and 2.08 GB/s without; 2.56, 2.06 and 2.09 with).

## Choice

A message over 128 KiB stays with its sender. The TLS connection carries its sizes, a one-time ticket and
a one-time key, and the receiver pulls the bytes on a plain TCP lane, sealed with AES-GCM in chunks.
`cryptography`'s `encrypt_into` releases the interpreter lock: 5 GB/s on one thread and 17 on four. Its
streaming `update_into` does not (7.5 and 8.3).

This is a small record layer of our own, so it is kept as plain as possible. TLS does all authentication
and key exchange. A key seals one message, a chunk's nonce is its position, and the sizes come through
TLS. So a changed, reordered, repeated or missing chunk fails.

Pulling also bounds memory: a receiver has at most four transfers open from each node.

## Small parcels

On threads, a parcel cost 1.5 ms or more whatever its size, mostly in wake-ups. The same bytes on the same
lanes can move on the event loop. Two alternating runs of `benchmarks/rpc.py --streams 4`, on a busy Zen 5:

| MiB | threads: GB/s | CPU s per GB | loop: GB/s | CPU s per GB |
| --- | --- | --- | --- | --- |
| 0.15 | 0.10 | 13.5 | 0.38 | 2.6 |
| 0.5 | 0.26 | 5.1 | 0.70 | 1.4 |
| 1 | 0.75 | 2.4 | 0.96 | 1.0 |
| 2 | 1.67 | 1.5 | 1.19 | 0.8 |
| 4 | 2.33 | 1.3 | 1.12 | 0.8 |

The loop is always cheaper, but cannot pass one core, and at 4 MiB it doubles the delay of small calls.
So it takes parcels of up to 2 MiB.

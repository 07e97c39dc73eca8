# One gateway, pulled messages, and a meter that pays first

## Problem

The byte cap must hold by the links' own count, through crashes and partitions. Every crossing must be
on record even if its gateway is destroyed. Both need a durable step *before* each send, and that step
is on the clock of every hop of every round. Messages run from 100 bytes to 35 MB, thousands a round.

## Choices

| question | choice | what was turned down, and why |
| --- | --- | --- |
| Who decides to send? | The receiver asks, ahead of time, and asks again on each new connection. | Pushing needs acknowledgements and a probe before each resend, or a partition burns the cap. |
| What carries it? | A TLS stream taken over from HTTP, one write for each frame. | With a request for each message, or WebSockets, the bytes on the wire depend on a library's headers and buffering. Ours cost exactly 5 bytes a frame and 22 a TLS record, known before the send. |
| Which side dials? | Both. Requests go on one's own connection, and replies come back on it. | A shared connection needs a tie-break. One for each direction of data leaves a request and its reply on connections that fail apart. |
| Handshakes | Pay 6 KiB, then correct it from the kernel's `TCP_INFO`. They take 2.9 to 3.1 kB. | A fixed charge would overstate a cold start of 30 links by 90 kB, 1% of a Gowalla-sized job. |
| The ledger | Append-only segments on the keepers. A send waits for two syncs. With page caches alone, a power cut of a whole site [lost lines](fault-campaign.md). | In the site log, 200 bytes a message would stay in every node's memory for ever. |

Only the chosen designs were built; the last column is reasoning.

## What failed

**A file and three ledger writes for each message.** A trickle of 3,000 messages of 100 bytes took
23.6 s with both sites in one process. Each one paid for thread hops and for a ledger call to every
keeper, and the receiver's ledger chased each arrival as well. After three changes the same
test took 1.3 s under a profiler, and a burst costs 0.24 ms of CPU a message over all six nodes:

- `put` returns from memory, and packs of messages go to two disks behind it. A crash loses 50 ms of
  messages, which are computed again with the same bits.
- A send waits for two keepers. The third is asked after 50 ms without an answer, or else lazily.
- After a small batch the sender gathers for 5 ms. The first message of a burst does not wait.

**Replacing a silent connection.** The gateway dials beside a silent connection, but looked at the old one only
every 250 ms. After a heal the new connection won that race, and 2.2 MB of messages was metered as 3.8 MB.
Now any frame on the old connection cancels the dial, and frames still queued when a connection
closes are refunded.

**Dialling on every hint.** Word of the gateway started another attempt even while that node was being
tried. The loser was abandoned at its 6 KiB bound, and three idle sites metered 42 kB for 36 kB carried.
Losers now finish, and are metered exactly.

## Measured

On one machine with 32 cores, which other work kept overloaded.

| what | result | command: `python benchmarks/border.py ...` |
| --- | --- | --- |
| The ledgers against the links | equal to the byte, at 85 MB | `--columns 41000` |
| A job's `wan_bytes` against the links | 3 to 10 kB lower: the calls that carry the total come after it | every run |
| The ten links of a textbook job | 50.0 to 50.2 of 50 Mbit/s over their best 2 s, at round trips of 80 to 250 ms | `--method textbook --rounds 1` |
| With about ten gateway kills, pauses, isolations and cuts a job | meter 0.4 to 1.2% above the links; 2 to 3% more bytes than without faults | `--faults 25` |
| 47 such faults on four jobs that outrun their estimate | three refused and one committed, at 96.7 to 97.8% of the cap by the links' count; meter 0.3 to 1.0% above | `--faults 40 --loss 1e-5 --columns 20000 -k 32 --seed 1` |

Between two sites in one process, a small message arrived 3.7 ms later than the link's one-way delay,
2 ms of it for the ledger. It cost 35 bytes beyond its payload, its request included.

## The gateway's cost

`python benchmarks/gateway.py` sends a large job's pattern, 20 to 500 kB a message, with nothing to compute. The links were
the limit already: 92 to 94% full in a 7 s run that includes the round trips, and 97% in a 16 s one. The profile is flat. On
the event loop, 44% is Python, 15% hashing and TLS, and 14% copying and allocating. Old and new ran alternately three times,
at a load of about 24 on 32 cores. Figures are medians, for each GB in and out.

| build | six sites at 50 Mbit/s: CPU s (event loop) | the same, 20 kB messages | two sites, no limit: s for 400 MB each way |
| --- | --- | --- | --- |
| before | 10.5 (7.7) | 13.7 (11.1) | 9.05 |
| leases that last half a second | 9.3 (7.0) | 13.1 (10.8) | 8.61 |
| and batched reads, 1 MiB for each ledger write, spare copies as arrays | 9.4 (6.6) | 11.3 (8.9) | 6.64 |

At six sites' full rate the loop is 40% busy, so twelve would come near its limit. The gateway writes 0.8 GB to its disk
for each GB, and its memory grows by 125 to 160 MiB, of which 96 MiB is the cache.

# Relay the TCP stream, and let its ends pay

## Problem

One cut link of 15 stopped all six sites. A third site should carry it, without being able to read or forge,
with every hop under the job's cap, and within 1.5 times the usual time.

## Choices

Only the chosen designs were built. The last column is reasoning.

| question | choice | what was turned down, and why |
| --- | --- | --- |
| What does a relay pass? | The raw bytes of an ordinary connection, so the ends' TLS does all the work. | Sealed packets on the open connections would switch about 1 s sooner, but need a second key exchange, and the relay would parse and queue. TLS inside TLS makes a hop's cost depend on how the relay's reads fall. |
| Who pays for the second hop? | The sender, before it sends: exactly twice. | The relay cannot see which job a byte is for, and would need its own grants in mid-stream. |
| Who may open a tunnel? | The holder of a one-time pass, given in a call once the relay has heard from the target. | Dialling blindly pays 12 kB for each relay whenever a gateway pauses. The call costs about a hundred bytes, and can wait for free, so pings can be impatient. |
| How many relays? | Up to four. | One doubles two links' load, and a job that is bound by its links with it. Four add a quarter. |
| Who picks the path? | The receiver, when it asks. | A sender that fills whichever has room adapts better, but megabytes of buffer hide "room", and one failed path would void requests on all. |

## What failed

**Dealing requests evenly.** Each round then waited for the farthest relay. A 7 s job took 1.11 to 1.45 times as long,
1.32 in the median, over eight cuts. Dealing by expected arrival sends a few small messages by the nearest relay and still
spreads bulk. The same cuts then took 1.03 to 1.23 times as long, but for one run of 1.75. The engine had changed a little too.

**Pinging after 0.5 s** exposed an old fault. The answering end waited for room in its queue before a pong, and read
nothing meanwhile, so a call sat 4 s behind a 10 MB message.

**Thin links under small jobs.** Speed is measured between frames that were sent back to back, and a job that sends two
messages a round has few. At 1 Mbit/s, a 17 s job was relayed late and took 32 s. A time stamp in each frame would measure
single ones, but also count the receiver's own stalls. It is not tried.

## Measured

Six sites on one machine of 32 cores, at a load of 20 to 76 from other work. The usual runs alone vary by up to 1.8 times.
The ledger of the 1.75 run shows a stall of 1.3 s at the cut, and then slow rounds in which a relayed message was seldom last.

Each link was cut once before the submission and once during the job. Times are against the median usual run.

| `python benchmarks/relay.py ...` | usual | cuts | median | over 1.5 times | bytes |
| --- | --- | --- | --- | --- | --- |
| `--rows 4000 --columns 5000 -k 16`, all 15 links | 11.5 s | 30 | 1.17 | one, at 1.60 | 1.00 to 1.12 |
| the same, three of the home's links again | 10.3 s | 6 | 1.21 | none | 1.02 to 1.12 |
| `--columns 20000 -k 32`, stopped after 12 links | 8.9 s | 24 | 1.16 | seven, up to 1.94 | 1.00 to 1.10 |

Every result had the usual bits. The runs over 1.5 are not shown to be the machine's fault: repeat them on a quiet one.
In the first run, three totals were up to 0.01% under the links' count, because the last calls were estimated for one hop.

A job that is bound by its links, `python benchmarks/gateway.py --mb 100 --mbit 10`, took 16.8 s. It took 23.6 s with `--cut`
and 22.2 s with `--thin 1`, one run each. Four relays allow 20 s at best. With three sites, such a job must take twice as long.

With one uplink a site the links were 95% full with no forwarding. Passing a message on, in a tree, cannot help there:
five deliveries are five sends, and every uplink is equally busy already.

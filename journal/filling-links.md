# Filling a long link from a stock host

## Problem

Three sites, 300k x 200k, equal popularity, k = 200, open. The busiest link's bytes need 10 s. With CUBIC the job took 40 to 57 s,
and 152 s when two links lost 0.1% of their packets.

## Bare sockets

Seconds for a burst of 5.2 MB after a pause of 1.2 s, at 50 Mbit/s and 250 ms, both ways at once, with packets of 1,500 bytes.
The least possible is 1.12. These are virtual machines behind tunnels. Each cell has eight bursts, and leaves out each connection's first, of 2.3 to 3.3 s.

| streams | no loss | 0.1% loss |
| --- | --- | --- |
| one, BBR | 1.4 to 2.3 | 1.5 to 2.2 |
| four, BBR | 1.1 to 1.8 | 1.4 to 2.4 |
| eight, CUBIC | 2.1 to 2.8 | |
| sixteen, CUBIC | | 2.2 to 2.5 |

CUBIC starts slowly after every pause, and no socket option stops that. So sockets ask for BBR. An unprivileged process cannot load
its module, so the systemd unit does.

With one BBR stream the job took 28 to 37 s in six runs, and 30 to 41 s with loss in five. The bulk then ran at the cap, 2 s a
round. The rest was the loop's: computing, and Gram messages of up to 5 MB that nothing overlaps.

## Real TCP on one machine

`benchmarks/namespaces.py` joins network namespaces through TUN devices, with a rate, a queue of 100 ms, a delay and seeded loss.
Mbit/s of one long transfer at 50 Mbit/s and 250 ms, one run each:

| streams | machines | namespaces | machines, 0.1% loss | namespaces, 0.1% loss |
| --- | --- | --- | --- | --- |
| one, BBR | 40 | 38 | 38 | 37 |
| one, CUBIC | 30 | 38 | 8 | 4.4 |
| eight, CUBIC | 43 | 43 | 32 | 20 |

BBR agrees, and its bursts of 5.2 MB took 1.0 to 1.5 s, or 1.1 to 1.8 with loss. CUBIC agrees only roughly, and its bursts were faster than on the machines.
**The job was not run with CUBIC as the default.** This host's default is BBR, and its kernel does not let a namespace choose CUBIC in its place.
The border's sockets ask for BBR as soon as their handshake ends, so the default should govern only that and the traffic inside a site.

## Pacing the bursts

The job's longest link stalled in every round, and sent 18% of its bytes twice with no loss injected. `ss -ti` showed two faults of BBR under bursts:

- **It never ended its first search.** The send buffer of a stock host holds 2.7 MB, and the link 1.6. So the stream looked limited by its
  application, and BBR ignores such rounds. It kept sending at 2.9 times the link's speed. Mending the losses then filled the buffer, and the link stood still.
- **Once it has ended, short bursts pass for a slow link.** A private night sent its first pass at a quarter of the link's speed. A bare burst of 12 MB once took 19 s.

`border/pacing.py` makes BBR search anew at each burst, which keeps the window. `SO_MAX_PACING_RATE` holds that search to 1.04 times the speed that last overran the link,
or 1.25 while the speed rises. Neither needs a privilege. A long burst ends the search, and BBR is then on its own. Links with other traffic were not tried.

Seconds for the job's seven bursts (42 MB, at least 7.85 s) on bare sockets, both ways at once, on a connection that had sent them before. One run each, or the range of three:

| sender | no loss | 0.1% loss | verdict |
| --- | --- | --- | --- |
| BBR alone | 9.5 to 11.7 | 11.0 to 13.6 | |
| BBR alone, four streams | 10.1 | 9.5 | |
| limit a search to 1.1 times BBR's own estimate, once there is a queue | 8.8 | 10.3 | It leaves the second fault. Jitter would pass for a queue, and stop a first search early. |
| search anew, limited by the best rate of acknowledgements | 10.3 | 10.9 | Acknowledgements queue behind the other direction's data and come in bunches. That read 8 MB/s on a link of 6, and 12 at 80 ms. |
| **the same, with the queue's delay added to the time** | 8.1 | 10.1 | That allows for the most that they can bunch. |
| that, on two streams | 8.1 | 8.5 | Not taken. A second buffer helps only with loss, and one stream meets the goal. |

| link | BBR alone | paced |
| --- | --- | --- |
| queue of 5, 20 and 400 ms | 9.8, 10.2, 9.7 | 9.7, 8.5, 8.0 |
| round trip of 80 ms | 7.3 | 7.3 |
| 150 Mbit/s at 100 ms | 4.2 | 2.7 |
| just doubled, and just halved | 7.2, 18.2 | 5.3, 16.6 |

A first version also limited the first search, and read BBR's state before its first acknowledgement as a speed of zero. It took up to 43 s.
A limit that is too low costs far more than none, so only a loss of an eighth of the packets, or a queue of half a round trip and 0.1 s, sets one.

A new connection still starts slowly, and overruns the link once: the same bursts take 2 to 3 s more. Connections stay open between jobs.
Padding during the local SVD might hide half of that, for 5% more bytes in a gateway's first job. It was not built.

## Several streams

At 150 Mbit/s and 200 ms one stream carried 8.5 of 18.75 MB/s, which is 1.7 MB a round trip. A socket cannot raise its buffers past
the host's limits, so a connection takes more streams.

| way to spread | verdict |
| --- | --- |
| Deal requests among connections | Not built. The slowest connection sets the end of each round. |
| Each message on the stream with room | Not built. A lone large message would get one stream's share of the link. |
| Each frame on the stream with room, put back in order by its number | Built. Nothing above the channel changes, and a frame costs 2 bytes more. |

`python benchmarks/gateway.py --sites 2 --mb 400 --mbit 150 --window-mb 0.7` gives the simulator's streams such a window. The link
was 44% full with one stream, and 88% with four, including the time until they were added. The first try metered up to 130 kB too much: frames
came on a new stream before its dialler had read the handshake's cost from the kernel. The dialler now says when it has.

On real TCP four streams took that link from 8.5 to 12 to 13 MB/s. But they were first added whenever 0.8 MB was in flight, which
a full link of 50 Mbit/s has too. There four BBR streams overran the queue together: 40 to 50% of their bytes were sent again, against 6 to 10% with one.
A stream is now added only if the sender's kernel says that buffers hold it up and under 1% is lost, and 1.2 MB is in flight on each.
The simulated link above is then 78% full.

## Wrong guesses that a link is thin

The 250 ms link was called thin in two of those runs, and then left alone for two minutes. Three slow windows of 0.4 s sufficed, and
slow start or a few losses give that. The first of the two runs took 41 s.

- A burst's first 8 round trips no longer count, and a window lasts 4. With windows of 2 the second wrong guess happened.
- A thin link keeps a share of the requests, and gets all back once it is faster. That run took 37 s, between runs of 33 and 34.
- A speed that still rises from the first frames to the next is not reported to the plan. A probe within slow start only measures the round trip, and
  the plan would give strips to the nearest sites.

## Wrong guesses that a link is cut

On 101 machines at six sites, links were called cut 44 times with no fault. Each node was moving 4 GB inside its site, the gateways
too, and they answered pings seconds late. A link that failed twice was left alone for two minutes, so a third of the links stayed on relays,
and one exchange took 2.5 times its bytes.

A wrong guess costs a large job far more than a late right one. So the patience is now 0.06 s for each message that a job wants at once,
plus twice the loop's own recent delay, up to 15 s. The hold is 10 to 30 s, and a link that is back takes its requests from the relays. At a site of
ten nodes or more, the gateway gets no shards or strips.

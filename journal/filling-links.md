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

# Scrapes and heartbeats at a large site

## The problem

A scrape of `/metrics` had every node write to its disk and ping every other node. Prometheus scrapes every node, so one sweep of N nodes took N³ pings:
258,048 at 64 nodes. On six cores that had caused elections and stalled a job. The goal was no election under a sweep every 15 s, and a leader that idles
under 10% of a core.

## What was changed

1. Scrapes share the leader's survey, which lasts for 10 s or until the members that are up change. Its clock readings are carried forward, since
   a reading 10 s old would otherwise raise the warning about clocks.
2. In that survey each node tries eight links in turn, and those that failed last time. A survey so takes 8N pings, and finds a cut link within eight
   surveys at 64 nodes. `farspan status` still tries every link.
3. The leader takes all answers to one heartbeat in one step, because a step looks at every node.
4. It weighs the keepers only when something has changed. With zones, that had become 9% of its samples in a profile.
5. Above 16 nodes, those that are no keepers get a heartbeat every 0.5 s in place of 0.25 s. The calls for heartbeats were 36% of the samples.

`benchmarks/large_site.py --seconds 30` ran 64 nodes on four cores of a busy machine, with old and new in turn. No run had an election.

| code | runs | idle leader, of a core | all nodes while scraped | slowest scrape |
| --- | --- | --- | --- | --- |
| before | 3 | 14.9 to 17.2% | 3.5 to 3.9 cores, which is all that there was | 6.9 to 33 s |
| changes 1 to 3 | 1 | 12.2% | 1.3 cores | 0.45 s |
| all five | 3 | 6.8 to 8.0% | 0.9 to 1.1 cores | 0.37 to 0.89 s |

The wrong guess was that the leader's steps were most of its idle time. After change 3, the profile showed the socket writes ahead of them.

## 128 nodes

With only the limit raised, 128 nodes on four cores elected no leader in 180 s. Every node with an empty log polled every other, which is 16,256 handshakes,
and even a client's handshake timed out. Now only the keepers poll all nodes at a large site's first start. The site then started within 90 s, after a few
changes of leader. In one run its leader idled at 26% of a core, and scrapes caused no election and took at most 1.5 s.

## Clocks

Every node read every other's clock each 10 s, which was 410 calls a second at 64 nodes. A panel of a few nodes would be linear, but a few wrong clocks could then date rows.
Now one node polls all each 5 s, and the others ask it for the result, which can only confirm their own clocks. A simulation shows at most 30 calls a minute for each node,
at 32 nodes and at 128. All 64 idle nodes took 0.95 to 1.3 cores, against 1.7 in one run before. The price is that the first scrapes must open the links:
the slowest took 1.1 to 5.9 s, against 0.3 s. While scraped on a busy machine they took 1.7 to 2.7 cores against 1.3, partly for [trials of pace](slow-machines.md).

## What is still quadratic

A site without a leader has no shared survey, so each scrape then asks every node for its health, though not for pings or writes.

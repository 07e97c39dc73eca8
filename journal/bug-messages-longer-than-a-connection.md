# A message that took longer than a connection lasted never arrived

**Found by** the work on [flapping links](flapping-links.md), which left it open.

**How it showed.** Two open sites had a link of 2 Mbit/s that was reset every 0.55 s. Their largest message of 161 kB needs 0.65 s. A job of 7 s had not ended after 200 s.

**Cause.** The asking end dropped an unfinished message with its connection, and the next connection sent it whole.

## Options

| option | verdict |
| --- | --- |
| Smaller messages | No. It moves the limit, and each message costs a line in two ledgers. |
| Store each frame as it comes | No. A gateway that dies may start again, and only links fail this often. |
| **Keep the unfinished message in memory, and ask for its rest** | Chosen. A connection has at most one, so a job keeps one for each other site. |

The request names the bytes that it has by their number and hash. So the author sends the whole message if it has made another under that name.
A part of a message now also ends an outage, as a whole one did. Without that, the test timed out while the dialler backed off.

These are single runs on real nodes and a busy machine. All jobs that ended had the same bits.

| resets every | before | now |
| --- | --- | --- |
| never | 7 s, 2.2 MB | 7 s, 2.2 MB |
| 0.8 s | 17 s, 8.4 MB | 12 s, 5.9 MB |
| 0.55 s | not ended after 200 s | 30 s, 13.9 MB |

A connection must still last for its handshake and one frame of 64 kB. The answers to calls, such as a block of a version that a site copies back, are still sent again whole.

**Tests.** `tests/border/test_waiting.py`.

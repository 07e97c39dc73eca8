# A link that flaps is dialled for as long as it delivers

## Problem

[Waiting is free](waiting-and-the-cap.md) because, after 24 KiB of handshakes in one outage, each further one doubles the wait, up to 600 s.
An outage ended only with a connection that lasted 10 s. A link that reset every 3 s, and worked 95% of the time, was thus one endless outage.
The job got 3 s of link after 35, 75, 155 and 315 s, and sat out the current wait even after the link had become steady.

## Options

| option | verdict |
| --- | --- |
| Shorten the 10 s | No. The same fault returns at a shorter period. |
| Any finished handshake ends the outage | No. Two gateways that drop each connection at once, as over a bad frame, would spend 3 KiB in every round trip. |
| Charge retries to the background | No. It hides bytes from the job's limit. |
| **A delivered message ends the outage** | Chosen. A job has only so many messages, so these retries are bounded by its progress. |
| **Short connections add up to the 10 s** | Chosen. It covers a link that flaps while the other site computes and nothing is delivered. |
| **The longest wait follows the allowance** | Chosen, in place of 600 s for jobs and 30 s for the rest. An hour of retries may cost 1/64 of the allowance, within 15 to 600 s. It bounds the delay after handshakes have kept failing. |

Relays had the same rule in a second copy, and now share the first and the last of these.

## Measured

Two open sites and a job of 100 rounds, on a busy machine, once each. The three changes were not timed apart. The test in
`tests/border/test_waiting.py` turns the last two off, and shows that the first alone gets through 20 resets.

| resets every | before | now | longest standstill now | bytes now |
| --- | --- | --- | --- | --- |
| 3 s | not finished after 170 s | 55 s | 2 s | 1.4 MB |
| 1 s | not run | 110 s | 3 s | 2.0 MB |

A message was then still sent again whole after a reset. [It now goes on where it broke off.](bug-messages-longer-than-a-connection.md)

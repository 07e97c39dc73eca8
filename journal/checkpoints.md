# Checkpoints inside a job

## Problem

[Messages](replay-engine.md) were the only checkpoint. A lost node's share of every earlier round was
computed again, so the cost of a loss grew with the round. A resumed program also runs through all
stored decisions at once, so it dropped old blocks before they were made again, and then kept them:
a site that resumed at round 24 held 28 blocks of scores, against 6.

## Options

The first three were weighed on paper.

| option | cost without a fault | verdict |
| --- | --- | --- |
| Store a restart's parts as messages | about 39 GB a site through the gateway, at 40M x 8M x 200 | The gateway is the busiest node already. |
| Store only its strips, rounded, and multiply again | two more forward passes a restart, since the bits must match | Half as many products again, in every long job. |
| Copy every round's scores | 7 GB a site and round | Every night pays, and usual jobs have under five rounds. |
| **Cache each part of a restart at a second node** | one copy inside the site, from the fifth round on | Chosen. It changes no bits. |

A copy has the same name in the cache as the part, so a node that inherits a unit asks who has it.
Copies are not synced. If both are gone, the part is made from the checkpoint before, which is
restored first and dropped afterwards.

The steps after the last checkpoint were at first multiplied during that replay, which held 288
columns of scores against the usual 248. They now wait for the checkpoint.

`tests/algorithm/test_checkpoints.py` loses a node late in 27 rounds. The site multiplies under two
passes' worth of shards more, and a site that loses every cache holds no more scores than usual.

## The coordinator's state

A new leader of the coordinator's site made every earlier decision again, since each follows from the one before. In round 33 of a job with k = 100,
that was 5.3 s of a replay of 6.3 s, and it grew with each round.

| option | verdict |
| --- | --- |
| A standby node makes each decision too. | Not built. Its state would have to outlast attempts, which only arrays and messages do. |
| Store the state in every round. | Not built. Between restarts it has four matrices of 1,024 x 1,024 or more, 32 MB a round. |
| **Store it as a message at each restart,** when the basis is two blocks deep. | Chosen. At most the rounds since then are decided again, here seven. |

The first leader also goes on from the stored bytes, so both see arrays in the same order in memory. A test shows that the bits are those of a job without such checkpoints.

## Rounds that grow dearer

The flat job of [flat spectra](flat-spectra.md) spent 48 of 116 s on forecasts, in one process and 8 rounds.

| change | outcome |
| --- | --- |
| **Mix forecasts in int16 whenever every allowed error is over 0.002; keep each round's sum at its owner** | 28 s, in a run of 7 rounds. Late rounds had fallen back to float32. |
| A basis of at most 4 blocks, not 8 | The same rounds, and 98 s against 93: restarts cost what the depth saves. |
| Fold the earlier messages into one float32 block every round | On paper, 17 block products for 28 in 8 rounds, but dearer up to 3 rounds, and 8 GB a site. Not built. |
| **No restart in a round that should be the last** | Spares a four-round job at k = 200 its only restart. |

So a round's cost still grows until the next restart, and is bounded by that.

# A job filled the disks, and kept them

**Found by** an independent test of the documented limits, on real disks of 150 MB.

**How it showed.** The plan expected 370 MB a node where 105 were free, and said that the job fit. The job spent budget, ran out of room, and tried again every two seconds. Its scratch files stayed, so the site took no rows until the deadline.

**Cause.** A job is refused by its least need, which had 12 bytes for each row and component. And nothing freed a waiting job's files.

These are the peaks of a tall job's cache, in bytes for each row and direction, on 20,000 to 40,000 rows of six entries at k = 4 to 100.

| | cold | with its rounds fixed at the least | night |
| --- | --- | --- | --- |
| private | 39 to 74 | 22 | 24 to 41 |
| open | 24 to 29 | 17 | 11 to 23 |

| option | verdict |
| --- | --- |
| Refuse by the expected need | Its part for the columns is up to three times too high where most items are rare, and no plan knows that. |
| Count the rows' part in full, and the columns' at its least | Built, and taken back. A job with few items in use takes half of that or less, and no plan knows those either. An independent test had two such jobs refused, which no option overrides. |
| **Refuse only by a true lower bound, and make a job that outgrows the disks harmless** | Chosen. |

**Fix.**

- Scratch files leave an eighth of their own size free, up to 1 GiB.
- A node deletes its jobs' files when a write finds no room, or when others have taken half of that eighth. It then takes no work for 20 s.
- A job that has filled every node's disk gets one more try with all nodes at once, since moved work may have filled them in turn. If it fills them all again, it is refused.
- A disk does not count for that if other files have taken a quarter of the job's room. At first it did, and another program's files had a job refused for good.

**Still open.** Such a job spends its budget before it is refused. A job could check again once it has counted the items in use, before its rounds.

An independent test also found that one full disk had jobs refused under `copies = 3`, because the plan tried only sets of three nodes. It now tries sets of two.

**Tests.** `tests/limits/test_room.py` and `tests/jobs/test_footprint.py`.

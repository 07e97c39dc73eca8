# A private job at k = 1,024 deposed its own leader

**Found by** an independent test of the documented limits: 12,000 rows in 8,000 columns, and no fault.

**How it showed.** From round 2, nodes fell silent for 2 to 8 s. The site chose another leader, the job began a new attempt, and replayed its way to the same step: seven restarts in nine minutes.
Each raised the nodes' peak, from 4.4 to 7.5 GiB under a budget of 4.

| cause | fix |
| --- | --- |
| Mixes of the basis were multiplied on the event loop, up to 5,200 x 5,200 x 2,600. So was all work on a released Gram matrix: decoding, hashing, unpacking and centring. | All of it runs on the job's threads. |
| A job keeps every round's definitions, since a lost value is made again from them. Those held each round's mixes, and each Gram matrix's indices and scales: about 0.9 GB a round at this k, by their sizes. | A large mix goes into the cache as float32, which is how it was used, and can go to disk. Indices and scales are made when they are needed. |
| A failed attempt's arrays lay in reference cycles with its error, and no collection came. | A node collects after it has replaced an attempt, until that is gone. |
| A batch was built on the job's threads. With one thread, a save waited 12 s for an eigenproblem at k = 614. | Batches have threads of their own. |

The open solver remakes an old mix from its messages. A private mix comes from a chain of small sums over all earlier rounds, so it is stored. If its file is damaged, the attempt fails, and the next makes it again.

No bit of any result changed: ten cold and warm jobs had the same digests before and after.

**Tests.** `tests/limits/test_pieces.py`, and in `tests/limits/test_room.py` those of a failed attempt and of a batch beside a job. `python -m benchmarks.limits large_k` has the full size.

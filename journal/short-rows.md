# Short rows in the lines

**Problem.** The goal was that `tests/leak` rebuilds over half of no solo row in 100 draws at the default limit, on both real sets. Release 0.2.0 had given away 6 of a row's 9 items.
The one release bounds what a row adds to a line, but that bound is the old cap, so it does not close this leak by itself. **The goal is not met.**

## The search

The observer now overhears each release where the sites round it, and so needs no decoder for each field. A test checks that the lines it gets have just the stated noise, masked or not.
Each run is a first job and 7 nights of a 7-day window at k = 200, followed by redraws at an exposure of 10. A *near miss* is a solo guess of which three quarters are in one row.
A draw takes about 40 CPU s, and we made far fewer than 100.

| solver | Gowalla: draws with a hit | near misses | CiteULike-a: draws with a hit | near misses |
| --- | --- | --- | --- | --- |
| the first with one release | 0 of 30 | 17 | 0 of 13 | about 21 |
| with low caps where noise is loud | 1 of 7, with two rows | 29 | 0 of 16 | 25 |
| **and less for short rows** | 0 of 35 | 11 | 3 of 24 | 22 |

Low caps recommend best on small data, since every row then fills the cap. For the same reason a short row, whose scores are small, goes from a part of the exposure to all of it.
So in loud jobs, a row of n equal entries, under 32, now gets n / 32 of the cap's square. That only tightens a bound, so the proof is as it was.

| at k = 64 | before | after |
| --- | --- | --- |
| Gowalla: variance missed, recall over exact PCA's, items resolved | 18.4%, 0.77, 23% | 21.8%, 0.62, 8% |
| CiteULike-a: the same | 36.8%, 1.04, 76% | 37.3%, 1.03, 71% |
| Gowalla at k = 200: near misses in the real messages, and in the model | 22, 39 | 5, 4 |
| The rest of a planted row of 9 that is found, for 20% by chance | 67% | 42% |

We chose privacy, as the goal said to. Only 32 was tried. We did not apply it to all jobs, since rows that are all short would get several times the noise's variance, and be refused.

## What failed

- The test of planted rows passed at first, and we took the leak for closed. That solver's directions had overflowed, so the lines held nothing. It is an expected failure again, and passes with `epsilon = 13` (24%).
- The rule did not help CiteULike-a, and its hits appeared only with it. At 3 of 24 against 0 of 16, that may be chance. Those runs did not print which rows were hit, so we do not know whether they are short. The search now prints them.

## Next

Find those rows. If they are long, only a lower `exposure_limit` or a limit on a whole row helps. No setting that keeps a small set's accuracy is known to be safe, which is why a site can set `epsilon`.
The figures here are from just before the solver's last tuning, which changed how weak directions are capped.

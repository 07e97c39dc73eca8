# What the fixes since 0.7.0 cost an ordinary night

**Method.** A private model with k = 200 and `log1p` ran a cold job and one night on real nodes, with 300,000 x 50,000 rows at 1% fill. The machine had 32 cores and ran nothing else.
Each pair of commits ran in turns, three times each. The answers of these runs were not checked against exact PCA.

| commit | cold job, s | night, s |
| --- | --- | --- |
| f1e2299 (0.7.0) | 40.6, 41.8, 39.4 | 10.2, 10.4, 10.2 |
| 9f96017 (0.8.0) | 41.2, 41.9, 40.1 | 10.5, 10.2, 10.0 |
| f1e2299, again | 40.5, 38.8, 42.5 | 10.3, 9.6, 10.7 |
| e6ab7bd (before the fresh search) | 40.3, 40.8, 43.0 | 10.3, 11.3, 17.6 |
| f1e2299, a third time | 41.8, 40.5, 39.9 | 10.0, 9.9, 10.2 |
| b1e9104 (the source of 0.9.0) | 42.3, 46.1, 41.9 | 22.6, 15.5, 21.6 |
| f1e2299, a fourth time | 43.4, 39.9, 39.7 | 10.2, 10.3, 9.8 |
| 9dfd294 (0.10.0, but for a fix to overdue jobs) | 48.1, 46.3, 46.1 | 15.6, 15.4, 15.6 |

The median night of 0.10.0 takes 1.5 times as long as that of 0.7.0, and that of 0.9.0 took 2.2 times as long. None of the three nights of 0.10.0 made a further pass, which may be chance.
The [fresh search](fresh-search.md) takes 5 to 6 s of every job, and raises a night's traffic from about 9.8 to 11.7 bits per entry.

The nights of over 17 s also made one further pass, and at b1e9104 they sent 28 bits per entry. No night of 0.7.0 or 0.8.0 did. Those two stated costs of 1.00 and 1.07%, against 0.85 to 0.89% at f1e2299.
These runs accept any cost, so they were not refused. Their cold jobs had spent half as long on measuring the cost, and had stated 0.90 and 0.95%, against 0.75 to 0.85%. The cause is not known.

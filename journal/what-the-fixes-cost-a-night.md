# What the fixes since 0.7.0 cost an ordinary night

**Method.** A private model with k = 200 and `log1p` ran a cold job and one night on real nodes, with 300,000 x 50,000 rows at 1% fill. The machine had 32 cores and ran nothing else.
Each pair of commits ran in turns, three times each. The answers of these runs were not checked against exact PCA.

| commit | cold job, s | night, s |
| --- | --- | --- |
| f1e2299 (0.7.0) | 40.6, 41.8, 39.4 | 10.2, 10.4, 10.2 |
| 9f96017 (0.8.0) | 41.2, 41.9, 40.1 | 10.5, 10.2, 10.0 |
| f1e2299, again | 40.5, 38.8, 42.5 | 10.3, 9.6, 10.7 |
| e6ab7bd (the source of 0.9.0) | 40.3, 40.8, 43.0 | 10.3, 11.3, 17.6 |

The median night of 0.9.0 was a tenth slower. Its slowest made one further pass, which no other night did. Three runs cannot tell whether such passes have become commoner.

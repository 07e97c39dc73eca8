# A trend shows late or never where noise drowns most items

**Found by** the project's own records. It was fixed by [summing a trend's fans](private-nights.md). The rest of this entry is about the solver of release 0.4.0.

**How it shows.** On 6,000 x 6,000 Zipf rows at six sites and k = 32, 180 new rows bring a trend of 2 to 8 times eigenvalue k. A cold job has 98% of it, and a night none. The night's cost does include it.

**Cause.** Such a night adds one faint pass to its parent's average. Its only new direction follows the mean's move, which a trend with mixed signs lacks, and it cannot hunt.

| tried, on a trend of 4 times eigenvalue k | share of the trend in the components |
| --- | --- |
| The same pass at an exposure of 0.2, 0.5 and 1.5, for 0.015 | 0, 0.01, 0.06 |
| The other loop's hunt on the same parent, at an exposure of 0.08 | 0.82, but none of a trend of twice eigenvalue k |

So narrow passes can find it. But that loop keeps no average, and its components have about half the recall on such data. A fix would hunt within the averaging loop, and seed a column of the
average with what it finds. It also needs the lookout's figures to be kept from night to night, which that loop does not do.

**Test.** `test_a_night_finds_a_strong_trend_where_noise_drowns_most_items`.

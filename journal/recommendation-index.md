# An index for `recommend`

The exact scan did 450 users a second at 1M items, which is 8 days for 40M users. The goal was 20 times that, with 95% of
the exact top 20.

All trials used k = 200 components of 1M x 1M generated rows, unseen users, Faiss 1.16 and four shared cores. The rates in the
table are of Faiss's search alone. Loadings were scaled by each component's deviation, so that a typical query is white.

With Zipf popularity, inverted lists alone found 35% of the top 20 with 64 of 1,024 lists: centroids know nothing of lengths,
which span four orders of magnitude. But 99% of the answers were among the 900 longest vectors. So the 2,048 longest are
scanned exactly, and such a model never builds a Faiss index.

With equal popularity, a taste's 5,000 items nearly tie, and the median answer ranked 15,000th by length.

| 64 lists searched | recall | users a second |
| --- | --- | --- |
| 1,024 lists, uncompressed | 0.959 | 1,250 |
| 4,096 lists, uncompressed | 0.926 | 4,100 |
| 4-bit RaBitQ, 360 candidates | 0.953 | 1,300 |
| 4-bit product codes of 2 dimensions, of residuals, 150 candidates | 0.529 | 15,400 |
| the same with 1 dimension a code | 0.686 | 10,400 |
| 2 dimensions, centroids by Euclidean distance | 0.894 | 15,300 |
| and 2,048 lists | 0.930 | 24,400 |
| 1,024 such lists and a random rotation | 0.959 | 16,600 |

Two things were wrong with Faiss's defaults for inner products. Its centroids have length 1, so residuals were as long as the
vectors. And a component rests on few items, so one coordinate held most of a vector, with 16 levels to describe it. We use
Euclidean centroids, the rotation, and 2 x sqrt(D) lists. Graph indexes were not tried.

No fixed effort suits both kinds of data, so the index raises it until a sample's recall clears the target by three standard
errors, and otherwise scans. Candidates are valued from the model's own array, since Faiss's refinement would keep a second copy.

End to end on the equal rows: 3,800 to 5,100 users a second at first, when float64 scores and sorting took more time than
the search. Float32 scores and a thread for each run of rows gave 5,400 to 6,200. Taking the BLAS calls out of those threads
gave 6,300 to 7,500 on a busier machine, and once 4,300. Python's garbage collector, walking the result's tuples, takes about a quarter.

# Held-out figures from one version

Trying five values of k took five jobs, which spent 8 of a privacy budget of 10. The first k' components of a version are the PCA for k', so one version
should be enough. But a site's rows were all part of that version, so hiding some of their entries afterwards does not hold them out.

We compared each option with the truth: an exact PCA without the test users, who then had a fifth of their items hidden. There were 1,500 test users, and 500
of CiteULike-a. The cells have recall@10 and the share of variance. The generated rows are 20,000 x 5,000 with 16 tastes.

| | Gowalla, k = 32 | k = 128 | CiteULike-a, k = 32 | k = 128 | generated, k = 32 | k = 128 |
| --- | --- | --- | --- | --- | --- | --- |
| truth | 0.058, 0.049 | 0.078, 0.086 | 0.112, 0.113 | 0.156, 0.164 | 0.129, 0.160 | 0.059, 0.298 |
| no correction | 0.072, 0.056 | 0.123, 0.113 | 0.134, 0.151 | 0.243, 0.291 | 0.133, 0.167 | 0.083, 0.324 |
| one power step without the row | 0.059, 0.050 | 0.079, 0.087 | 0.117, 0.105 | 0.172, 0.148 | 0.129, 0.161 | 0.064, 0.298 |
| only the row's residual taken out | 0.060, 0.052 | 0.083, 0.095 | 0.119, 0.137 | 0.179, 0.234 | 0.129, 0.163 | 0.066, 0.308 |
| that, with the gap to half of eigenvalue k | 0.058, 0.051 | 0.064, 0.087 | 0.115, 0.135 | 0.148, 0.211 | 0.129, 0.162 | 0.061, 0.300 |

Without a correction, recall is up to 58% too high and the variance up to 77%, and more so for a larger k, which is the very thing to be chosen.
We expected the two forms that are nearer to first-order perturbation theory to win. The plain power step was closer and has no constant to choose, so we took it.
It is within 11% of the truth in every cell of the table. It costs two inner products for each row, and vanishes as the rows grow many.

It falls short where components are mere noise, since one power step moves those too little. On 4,000 rows of six tastes with IDF and unit rows, at k = 64, it
gave a recall of 0.126 for a true 0.094, where no correction gave 0.184. With raw values it gave 0.075 for 0.073. Doing better needs each row's variance
outside the components, which is another pass over all rows.

Two options were not built. Holding rows out of the job itself would make the published model worse, and would need every site to agree.
Entries that arrive after the cut are truly held out, but there are none just after the job, when k is chosen.

On the generated rows recall peaks at k = 16, the number of tastes, while the variance keeps rising. So the command prints both.

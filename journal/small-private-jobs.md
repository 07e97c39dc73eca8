# Accuracy and ratings of small private jobs

**Problem.** With [one bounded release](one-release.md), jobs that noise drowns lost far more than in 0.4.0. On the campaign's rows (2 x 4,500 counts, k = 56) a first job missed 24% for 5.4%,
and 75% for 17% with an exposure of 0.265. Ratings were up to 0.7 too high.

**Result.** Rows of small counts and the demo are as accurate as they were, or better. The low exposure is still worse. The two real sets are much worse, because of [the rules for rare items](short-rows.md).
Figures are shares of the variance missed, from one or two draws unless a range is given. Those of 0.4.0 are against the raw rows.

| rows | 0.4.0 | 0.5.0 | now | now, without the rules for rare items |
| --- | --- | --- | --- | --- |
| The campaign's | 5.4% | 24% | 4.3% | |
| The same at 0.265 | 17% | 75% | 19 to 24%, and 45% in one draw of six | |
| The demo's | 0.30% | 0.37% | 0.30% | |
| Flat counts, 100,000 x 5,000, k = 16 | 2.6% | 4.9% | 1.8% | |
| Prices over several orders of magnitude, 12,000 x 1,000, k = 16 | 0.2% | | 0.06 to 0.9% | |
| Flat ones, 20,000 x 8,000, 8 in a row, k = 8 | 29% | 36% | 41% | |
| Flat ones, 20,000 x 500, 8 in a row, k = 8 | 3.9% | 5.4% | 6.0% | |
| CiteULike-a, k = 64: missed, recall, items resolved | 34%, 0.96, 61% | 38%, 1.01, 74% | 53%, 0.80, 24% | 30%, 1.05, 93% |
| Gowalla: the same | 19%, 0.91, 32% | 22%, 0.63, 8% | 16%, 0.59, 7% | 18%, 0.85, 27% |

Recall is recall@20 over exact PCA's, here on at most 1,500 held-out rows.

## Where the loss came from

With the campaign's values set to 1, release 0.5.0 missed 3.6% and 21%, and 0.4.0 missed 4.7% and 15%. So nearly all of that gap came from how values were capped, and little from the iteration.
It was not noise that the bound demands. A plain power method with the same bound on a line showed what each piece is worth:

| prototype | campaign | at 0.265 | Gowalla, and its recall | CiteULike-a |
| --- | --- | --- | --- | --- |
| Rows scaled by their largest value, with less for short rows, as in 0.5.0 | 20% | 64% | 18%, 0.63 | 36% |
| Without that rule, which took 46 counts for about 11 entries | 10% | 45% | 14%, 0.81 | 35% |
| Values cut at a fixed 1.3, 1 or 0.5 usual values | 5.5, 4.9, 4.3% | 27, 23, 19% | | |
| **Each value cut to the cap** | 4.0% | 17% | | |
| That, with the 256 guides of 0.4.0 | 3.9% | 15% | 15%, 0.94 | 29% |
| With a Bayesian mixture over such guides | 3.8% | 16% | 12%, 0.93 | 30% |
| With the 512 longest lines as guides | 3.5% | 15% | 11%, 0.86 | 30% |
| With the 512 heaviest items | 3.5% | 10% | 11%, 0.85 | 30% |
| **With the 1,024 heaviest items** | 3.0% | 8.4% | 11%, 0.86 | 29% |

The real sets are ones, and were not cut. A *guide* is a line that shows like lines which way their signal points. Weights of the fourth or sixteenth power of the likeness did about as well as the eighth.

## Cuts

A row's largest values are cut as far as to its smallest one, and only then is the row scaled. The exact product is made as before, and the product of what was cut off is subtracted in integers.

- A fixed level was rejected: at one usual value, Zipf counts missed 0.91% for 0.52%.
- Cutting ones by their items' scales lowered Gowalla's miss to 11%, and its recall from 0.94 to 0.81. So equal values are never cut.
- Cuts turn rows. On 30 columns of heavy-tailed counts, a job missed 6.2% for 1.9%. So they need a wide catalogue, and a row whose values span a factor of 10 at most.
- Sparing the heaviest items gave up too much: 5.0% for 3.4%, and 26% for 16%.
- The lowest cap went from the rows' lower quartile to their 2% quantile: 17% for 24% at 0.265.

On prices, the cap sank until it kept under 1% of the variance, and jobs missed 4 to 12%. Other models of its bias gave 3 to 27%.
A floor of 1 or 4 deviations of a score on the largest values gave 0.41 and 0.08%. It is 2, since 4 took heavy-tailed counts from 1.4% to 2.1%.

Loud jobs no longer shrink or rate lines in their own way. They keep their low caps, without which Gowalla's recall was 0.89 for 0.94.
Merging scouts by a Gram matrix that is mostly noise took the job at 0.265 from 27% to between 34 and 64%, so a search now skips such a merge.

## Ratings

We split each true cosine into the line's with its noiseless product, and that product's with exact PCA, in about 70 jobs. That showed three faults.

1. **Signal in the spares counted.** Beside a column of years at k = 1, whole lines had a cosine of 1.00 and the component's part 0.05. Only the components count now.
2. **One factor served all components.** A component whose gap to the spares is g, and whose noise has the square e, now has the factor g / sqrt(g² + e / 2), as in first-order perturbation theory.
   Each item weighs those by its own loadings. The half is fitted. That form's root mean square error in a job's mean rating was 0.077, and a dozen others had 0.080 to 0.092.
3. **Nights booked drift as noise.** On unchanged rows the median rating fell from 0.91 to 0.72 in 45 nights. Drift now raises only the filter's gain.

Counting what the guides add made faint lines' ratings too high, so it is left out, and ratings are up to 0.3 too low where guides help most (0.47 at the exposure of 0.265).

In 50 further jobs, none used in the fit, we compared the lower and the upper half of the published items with their true cosines. In 45, neither half was rated over 0.1 too high.
Four had ratings at or near the floor below. One, beside money columns, was 0.6 too high.

## Limits

- **Rare items.** The last column above is the price of the rules that keep rows from being rebuilt. For the same reason, 5 to 10% of a long tail's items are resolved (10,000 x 15,000, 6 in a row), for 15 to 24% without them.
  The rules scale a whole row. Scaling only its rare entries might win some back, and is untried.
- **The least rating is 0.3.** Stored versions and readers take any lower one to mean that the item has no loadings. Where exact PCA's own components are chance, clear lines have cosines under 0.1 with them,
  and still capture a third to two thirds of the variance. Publishing only lines that earn 0.3, or are half signal, left an empty model. So they are published, and 0.3 means "0.3 or less".

## Open

- Beside prices, money or years, faint items were rated up to 0.6 too high. [A later entry](bug-errors-rated-as-signal.md) has the causes and the fix.
- `resolved_entries` is up to 0.01 too high, since the published items are those whose masses the noise has raised.

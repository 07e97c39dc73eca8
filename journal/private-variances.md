# A private job's variances

## Problem

In 0.5.0 the variances were the eigenvalues of a released Gram matrix. Its cap was chosen for the directions, and a formula guessed what the cap had taken. Against the rows' true variance along each published component:

- A night's were up to 6% off on 20,000 Zipf rows, and 12% on 2,000 dense ones. The guess was too high, so their sum was too.
- Beside an income column, the weak ones were up to 4,600 times too high. They sat at the floor that the passes need, 1% of the mean value.
- `variance_error` added up every margin, and was a median of 15 to 20 times the true error, and up to 680 times.
- The total variance took the mean's error in the first order, and was raised to the components' sum where that was too high. It was 15 to 20% off in 3 of 32 versions on 2,000 answers from 1 to 100.

## What was chosen in 0.6.0

One more release has each row's squared white scores, which are only the Gram matrix's diagonal. Its cap is 1.15 times the largest size that a histogram shows, so nothing needs correcting. It has three more parts:

| part | share of the release | why |
| --- | --- | --- |
| The squared distance from the mean's projection | 25%, up to a mu squared of 2 | The mean's error within the directions enters the total only by its square. |
| The scores | 2% | They give that square. |
| The share that the caps take from the row | 5% | It shows about 6 rows beyond the caps in a first job, where a histogram needs 13 to 25. The job then measures again with higher caps. |

If some white scores turn out far smaller than others, they are scaled by what was measured, and measured again. Beside an income column that takes four tries.

The worst variance's error, with the stated one in brackets. A night has its parent's rows here. Each is one run.

| rows | first job, 0.5.0 | now | night, 0.5.0 | now |
| --- | --- | --- | --- | --- |
| Zipf counts, 60,000 x 400, k = 8 | 0.80% (22%) | 0.30% (2.3%) | 1.6% (53%) | 0.29% (5.8%) |
| Zipf counts, 20,000 x 1,500, k = 8 | 1.9% (15%) | 0.83% (4.6%) | 5.9% (121%) | 0.88% (14%) |
| The campaign's 9,000, k = 16 | 0.79% (36%) | 0.19% (0.9%) | 2.4% (30%) | 0.19% (4.1%) |
| The same, k = 56 | 2.6% (320%) | 0.78% (3.1%) | 2.2% (752%) | 0.78% (9.2%) |
| 2,000 x 12 answers, k = 4 | 1.2% (6.2%) | 0.25% (4.5%) | 12% (34%) | 2.4% (8.4%) |
| Ones beside incomes, k = 16 | 2,500 times (null) | 0.61% (null) | 3,700 times (null) | 4.8% (null) |

Those stated errors covered 4 deviations. They now cover 4.5, since a fault campaign checks some hundred variances.

On cases 200 to 259 of `benchmarks/fresh_jobs.py`, which nothing was tuned on, each with two nights, none of 180 versions was off by more than it stated, and one stated nothing. One of 240 in the tuning cases had been, at 4 deviations.

| versions | the worst variance's error: median, and 9th decile | the stated error over that, median | the total's largest error |
| --- | --- | --- | --- |
| First jobs | 0.25%, 3.0% | 6.5 | 0.38% |
| Nights on the same rows | 0.52%, 3.7% | 15 | 0.38% |
| Nights with 2% new rows | 0.64%, 6.5% | 8.2 | 1.2% |

So the stated error is true, but still wide. In 0.5.0 those ratios were 15, 21 and 13, on the tuning cases. It allows for the unseen cell, and a night's takes no credit for its parent.

## Other ways

- **No cap but the row bound.** That is unbiased, and its error bar is a proof. But one row at the bound is 5 to 62% of the weakest variance in the first four cases above, and the largest real row only 0.2 to 1.1%. So the noise would be 10 to 100 times larger.
- **The rounding of the other small sums,** to a 4,096th of the bound. A usual squared score is about one such step, and most are far less. This was ruled out on paper, and the release has 22 bits.
- **A night's own figures alone.** Their deviation is 1 to 3% on 20,000 rows. So a night takes an eighth of its difference from the parent, unless a value or all together have moved by 3 deviations.
  At 2.5 deviations, one of five test nights threw a good parent away, and was 3.7% off. The average lags where a move is hidden in the noise: a night with an exposure of 0.001, whose components improved by half, stayed 32% too low. The stated error includes that distance.
- **A cap of 1.5 times that size,** which the tables above were measured with. On the 20,000 Zipf rows, the worst variance's median error in 24 draws was 0.75%, and three were over 1%. At 1.15 it is 0.57%, and the worst is 1.0%.
- **Raising the caps 8 or 32 times** for a crowd. They still took up to half of each of ten rows, which is too little to show again. They now rise 256 times, up to the row bound.
  Such a try is far noisier, so it overrules an earlier one only by 4.5 deviations.
- **Taking the mean's error off only once.** Beside incomes, a night's means were ten times a weak score's deviation off, and its variances were then 80 to 400% off. Each try now centres the scores by the last one's.

## Spikes in 0.6.0

On 10,000 rows of play counts, single variances were 19 to 96% off (cases 302 and 318 of `benchmarks/fresh_jobs.py`). Copied rows were suspected, but the cause is *spikes*: components whose variance lies in a few rows.

- **Spikes that the histogram shows raise the cap of all components.** If the cap is over 4% of every variance, and 64 times a usual row's size, the job measures again with a histogram and a cap for each component.
  It takes such a value if the first measurement is within 3 deviations of it. A first job also needs it to be over 3 such deviations, and a night needs 80% of the parent's.
- **Raised caps went up to the row bound in the weakest direction's units,** which is far beyond it for a strong one. Each direction's raised cap now ends at the row bound.
- **A first job that knows of a crowd starts with raised caps.** Beside incomes, that made weak variances 270,000 times too high. If most components are under 3 deviations of such a try, the job starts again with usual caps.

The generated cases have nine smooth directions, and three with spikes in some of 9,000 rows. The earlier figures are from before first jobs could start with raised caps.

| first jobs | median error before | now | worst before | now |
| --- | --- | --- | --- | --- |
| Case 318, the components of which no row has 2% | 4.1% | 0.3% | 19% | 3.1% |
| Smooth components beside spikes in 20 rows, 8 runs | 5.8% | 0.16% | 29% | 0.8% |
| Components with spikes in 10 rows, 16 runs before and 4 now | 60% | 7% | 98% | 24% |

A test at 2 deviations kept the noisy value exactly where it was worst. Asking for 12 deviations in a first job left the second line's median at 2.4%.

Three faults stayed open in 0.6.0. In every such run that was looked at, `variance_error` was null and the cost was 8% or more, so the default limit refuses them.

- A night can lose half or more of a variance that lies in ten rows. Its raised try has too little exposure to overrule the one that cut them. Taking the raised try wherever a value had fallen
  brought the median from 74% to 31%, but made others 3 to 9 times too high. A mu squared of 20, from spare exposure, would leave a deviation of about 4%.
- If a first job misses such a spike, the minute variance of the component that takes its place can be 20 times too high.
- A night that starts with raised caps can drown all its variances. In case 302 they were a median of 7 times off.
  Starting again, as a first job does, at first understated the cost of two nights with a crowd. Nights now price a crowd by the long rows' squares, so they start again too.
  That became necessary when new noise made the weak variances beside incomes 100,000 times too high. Case 302 was not measured again.

## An error that holds for any rows

In 0.6.0, a variance was further off than `variance_error` said in 2 of 926 first jobs, and on 2 of 14 nights under `epsilon = 13`.
The first suspect was the average with the parent. That was wrong, as the error already included the distance to the night's own measurement.
The cause was that the caps cut rows which no histogram shows, while the error allowed for one such cell:

| case | what was cut | the measurement's error |
| --- | --- | --- |
| 2324 of `benchmarks/fresh_jobs.py` | Three rows that repeat one item, each 0.35% of the variance, under a cap of 0.11% | -0.83%, or 22 deviations |
| 2470 | The four largest rows of a smooth tail | -1.1%, or 6 deviations |
| Night 3 of `benchmarks/realistic_nights.py thin --scale 4 --epsilon 13 --seed 304` | At least 70 caps' worth of the first component | -1.5%, or 7 deviations |

The last two were rerun with new noise, where the bias was plain but just within the stated error. Night 12 had another fault in that run: it started with raised caps, and was 29% off.
With 1, 3 or 6 rows planted at the bound along the weakest component, the stated error was false in all of six jobs.

Each job now makes one try whose only cap is the row bound. It cuts nothing, so it gives an upper bound. A cap only takes away, so every try gives a lower bound. The error is the distance to those bounds, and has no fitted part.
The scores are centred by a released mean, whose error m adds m squared for each row. For a row that is scaled by c, (c z - m)² is at most c (z - m)² + (1 - c) m², so the lower bound takes off m squared once more for each cut row.
Under `epsilon` the number of rows has noise too, which the error had left out.

| medians of cases 300 to 339 | first job, before | now | night, before | now |
| --- | --- | --- | --- | --- |
| The worst variance's error | 0.35% | 0.47% | 0.49% | 0.58% |
| The stated error | 2.1% | 7.2% | 5.1% | 32% |
| Versions whose error is null, or 100% and more | 2 | 3 | 4 | 11 |

That table is of a draft, before the last steps of the next section. On the final code, none of 128 versions was off by more than it stated: cases 5000 to 5039, and 5100 to 5123 under `epsilon = 13`, each with a night.
The error was null in 16 of the former 80, and in 39 of the latter 48. With a draft, the 14 nights above were within 2.6%, and night 12 within 0.7%. All of them stated null.

Two narrower errors were ruled out on paper. Allowing for a measured number of cells is false for one row that points along a component. A count that proves that no row lies beyond the cap needs a mu squared of about 100, and shows every such row.

## Caps for a crowd

A job that knew of a crowd started with caps that were 256 times higher in all directions, and kept that try unless most components had drowned. That made the weak variances many times too high.
A first job on plain counts at k = 200 was 32% off (`benchmarks/night.py --quick` with 200,000 rows), and is now 0.7% off.

Every job now starts with usual caps, and raises each component's cap to about a sixth of what it may lack. A try counts unless it falls short of those with higher caps, which is Lepski's method, and those that count are pooled.
The histogram for each component is gone. These are the errors with spikes in ten rows, on seeds 100 to 139, which nothing was tuned on:

| components | median before | now | worst before | now |
| --- | --- | --- | --- | --- |
| Smooth, first job | 0.16% | 0.07% | 26 times | 2.9% |
| With spikes, first job | 3.1% | 1.3% | 27% | 7.6% |
| Smooth, night | 0.42% | 0.15% | 31 times | 7.3% |
| With spikes, night | 7.1% | 3.5% | 98% | 29% |

Such a first job now has an exposure of 2.4 in place of 2.0. The steps were tried on seeds 10 to 69, and each redrew the later noise:

- **Cutting only a row's largest squares,** in place of scaling the whole row, took the smooth components' median error beside spikes in 20 rows from 1.5% to 0.2%.
- **Keeping the parent's value** where an uncut try was nearer to it than to the cut one failed. It made weak variances up to 9 times too high, and left the worst loss as it was.
- **Lowering the spares' caps too** cut a crowd that spreads over many directions, as all share one bound. Leaving them at the row bound, with a floor on the others, took a night's worst error from 77% to 31%.
- **Suspecting a cut only from a gain of six caps** missed such crowds, and lost up to 90%. It is now three.
- **Dropping every suspected try** chose noisy ones that happened to be high, by up to 65%. One now goes only if it is 2 deviations under those with higher caps, in a direction with a proven crowd.
- **Skipping the try whose caps hold visible spikes** saved exposure, and gained nothing.

A night can still be far off on a weak component that has caught a few percent of a spike's direction. On the tuning seeds, 3 of 715 components were 34 to 56% off. The night has exposure for about two tries to find that cap.
That is not shown to be a limit: two sets of rows that differ in ten rows are up to 50 deviations apart at the night's mu squared of 27. The stated error was null there.

Most of those errors are the noise of a cap that is several times too high. Lower caps did not make them rarer, so none of these was kept. The nights are seeds 10 to 17 with 16 secrets each.

| the raised cap is a sixth of | nights over 30% off, of 128 | the worst error's median | its largest |
| --- | --- | --- | --- |
| **What is lacking, plus 3 deviations** | 5 | 4.7% | 108% |
| The same, plus 1 deviation | 5 | 4.7% | 51% |
| That, and a suspected try goes from 3 deviations short | 4 | 4.9% | 240% |
| What is lacking, if that is over 2 deviations | 4 | 3.9% | 108% |

## Limits

- **A component that is mostly one row has no measurable variance.** In a run of case 302, one row was 41 to 67% of each of six components. Without that row, the variance is 33 to 59% of what it is with it.
  A figure within 20% of both does not exist, so one that is always within 20% would tell whether the row is there.
- **A variance cannot be much more exact than its largest row's share over mu.** Two sets of rows that differ by that row differ by its share, and the release must not tell them apart by more than mu deviations.
  In the campaign's rows that share is 0.24% at k = 16, and 1.5% if noise has drowned the components. A night with an exposure of 0.001 has a mu of 0.36 for all that it sends, so no design keeps it within 1%. 0.4.0 did, by sums without a bound, which gave large rows away.
- **One mistyped cell can be most of a variance, and stay unseen.** In 30,000 measurements, one value of 600 for 3 makes 89% of a component's. The stated error is null there.
- **Under a limit on epsilon, a true error is at least the share of several rows at the bound.** Take a set of rows, and the same with j more rows at the bound along a component. A release with some mu tells them apart by at most j times mu deviations.
  An error that holds to 4.5 deviations, and is usually narrow for the first set, so needs j times mu to be over 4.5.
  A whole night of 2 million rows under `epsilon = 13` has a mu of about 0.27. So 17 rows stay in doubt, and each is 1.2% of the weakest variance. No design states under 20% there, even with all of the night's exposure.

At the default limit, the width is not shown to be a limit. No try has a mu over 4.5, which leaves one row in doubt: 6% of the weakest variance on the campaign's 9,000 rows.
But that mu is our own choice, a whole night has 5.2, and the job states 12 to 21%.

## A joint move beside a capped variance

Under `epsilon = 13`, 2 of 16 chains of four jobs stated the first variance 11 to 13% too low, and 3 of 16 did in 0.7.0. A night's caps cut that variance by an eighth, which is usually excused.
But when all variances moved together by a few percent, the night took every one as measured, the cut one too. We tried to let a capped variance follow only the median move.
That mended one of the two chains. In the other, the value that the night starts from seems to be low already. But beside a column of incomes, the change left a variance over ten times off.
So we took it out again, and the low variance is a known issue.

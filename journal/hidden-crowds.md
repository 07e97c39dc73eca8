# What a few long rows can hide from a private job

## Problem

Among 15,000 rows of 12 entries, with a row bound R of 18, the fourth eigenvalue is 5.8 R². Six equal rows at the bound make a direction of 7 R², and missing it costs 2.4%.
Nights reported under 0.8% in 2 of 8 draws. First jobs, which had not been tried, reported 0.3 to 0.7% for 2.1% in 12 of 12.

A night priced the rise in the long rows' sum of squares, plus two deviations of 1.4 R². That left out the parent's noise, of 0.9 R², and the 1.3 R² that the other rows have along the crowd.
Long rows that left lowered the sum. Apart from that, the cost assumed four hidden rows, while the look's own deviations leave room for 16 in such a night, and for 9 in a first job.

## What was chosen

`privacy/crowd.py` releases the Gram matrix of the longest rows alone, on the frame and on 16 probes, with each row at its true length. It needs no earlier job to compare with.
The look's deviations say whether a hidden crowd could matter, and from which length on rows must be measured. The exposure follows from the strength that is to be ruled out.

Each step was tried on 12 secrets. "Default" is the same rows under the bound that a job picks, with a crowd of 15.

| step | jobs outside their bound, before and after |
| --- | --- |
| The matrix, in first jobs too | Six rows in a first job: 12, then 0 |
| Measuring in the check, and judging what is affordable at the first look | Six rows, while 12 leave: 12, then 0. Further passes had used up the spare exposure, and the crowd was forgotten. |
| Measuring after every search, with the spares | Default, in a first job: 8, then 0. A search leaves much of a crowd in the spares, where no look sees it. |
| Pricing the long rows' residual, in components that hold a crowd | 18 rows, while 30 leave: 5, then 0 |
| Centring the spares' and the probes' blocks separately, spending in full on a suspicion, and measuring on any night with news | Default, while 15 leave: 3 of 24, then 0 of 24 on other seeds |

A second fault showed in nights with little to spare. Their search took noise for a trend of 90 rows. The look after it had less exposure than the first, so the trend seemed to have shrunk, and was forgotten.
With an allowance of 0.03, 5 of 40 nights missed 15% and reported 2 to 4%. A trend now stays in the cost unless the final components have its direction or have gained its variance.
None of 150 nights with allowances of 0.03 to 0.06 then broke its bound.

The final code was tried on 24 new secrets for each case, half of them on new rows. The percentages are medians.

| case | outside the bound | missed | reported |
| --- | --- | --- | --- |
| A quiet night, and a first job without a crowd | 0 and 0, and none refused | 0.1% | 0.2% |
| Six rows in a night | 0 | 2.1% | 5.2% |
| The same, while six leave | 0 | 2.0% | 4.7% |
| Six rows in a first job | 0 | 1.8% | 4.3% |
| 18 rows, while 30 leave | 0 | 4.1% | 5.8% |
| 12 rows of half the squared length | 0 | 2.2% | 5.4% |
| Nine rows that share 70% of their items, while nine leave | 1, which reported over 2.3% | 3.3% | 5.5% |
| Default, while 15 leave | 0 | 1.3% | 3.6% |
| Default, in a first job | 0 | 1.3% | 3.7% |

Sixteen probes distort a crowd whose rows are only partly alike. In 240 more such nights, one missed 11.6% and reported 5.4%, and its rows did so under other secrets too.
The direction outside had 3.83, and the matrix allowed for 2.45. A margin on the components' residuals was the wrong place, and left 1.5 points uncovered.
Now a crowd that stands out is taken to show as little as 0.26 of its shared part, which is three deviations for 16 probes. Those rows are then within the bound
under 60 of 60 secrets, and so are 240 of 240 new sets. The table's reported costs are from before that margin.
On every crowd, the margin refused a job that missed 0.36%, at 2.4%. So it is only for crowds that are harmful without it. The hard rows then held under 16 of 16 secrets.

Quiet nights on these rows spend 0.18 instead of 0.09, and 0.12 instead of 0.075 under the default bound, so their spare exposure ends sooner.
Nights of 300,000 realistic users spend 0.196, for 0.197 before. Of 60 generated first jobs, 25 were refused both with and without the matrix.

## What failed

- **Adding every crowd that a job cannot rule out to its cost.** With a night's exposure of 0.018, that refused 12 of 12 quiet nights under the default bound, at 6% for a miss of 0.08%.
  That figure is now `unseen_cost`, beside the cost.
- **Measuring on every night that has spare exposure.** Quiet nights with an eigenvalue k of 7 R² went from 0.04 to 0.08. A night without news now stays within 0.03 of its usual exposure for the first release.
- **Fewer probes.** In a simulation of six rows at a mu squared of 10, a quiet matrix left room for 3.9, 3.2, 3.1 and 3.1 R² with 4, 8, 12 and 20 probes.
  For rows that share 85% of their squares, the bound fell short in 11%, 6%, 3% and 2% of the draws.
- **Adding the crowd's upper end to the check's.** One job reported 2.2% for 0.36%. The cost is now raised only until its bound covers the crowd.
- **Trusting the spares' values** to limit a crowd among them. A night measures those under a cap.
- **Judging a search by its scouts' values** left 5 of 160 nights outside their bound. Judging it only by the gain in variance overpriced 4 of 15 nights that had found their trend, at about 3% for 0.4%.

## Later changes

**Quiet nights measure too.** A night without news used to skip the matrix if it cost much, so a crowd that replaced as many long rows was only in `unseen_cost`.
It now releases the matrix at half the exposure, and goes on only if a crowd of 0.85 of a harmful one is likely. That share is fitted: at 0.75, a quiet night of the tests went on.
Going on whenever the upper bound topped the noise's usual one failed, as unlike rows blur the matrix too: five of six quiet nights then spent over 0.05, up from 0.04.
These are 40 secrets each, with R = 16.

| night | outside the bound, before and after | mean exposure |
| --- | --- | --- |
| Six like rows replace six others | 17, then 0 | 0.21, then 0.43 |
| Nine replace nine | 8, then 0 | 0.37, then 0.44 |
| Nothing changes | 0 and 0 | 0.15, then 0.17 |

**The look tells how much of a crowd the 16 probes show.** The margin for their distortion is a factor of up to 3.8, so one night reported 10.7% for 1.3%.
If the crowd also stands out on the look's 60 probes, its share on the first 16 is known. That night now reports 2.3%, and three others fell from 4.4, 18 and 25% to 2.1, 7.1 and 13%.
They miss 0.3, 0.6 and 2.8%. The rest is because a crowd is taken to add to a usual direction's variance, though its items may have none. That is still open.

A night whose look shows no crowd limits that margin to what the look can miss. Without that limit, a realistic night with five crawlers reported 4.4% for 0.16%.

**A harmful residual is measured again on all rows.** Heavy users have a residual that the other rows cancel: 9.5 R² among the long rows of seed 8050, and 2.6 with its noise among all.
That job reported 1.8% for 0.18%, and now reports 0.39% for 0.12% on another draw. Cutting the margin to one deviation failed: 2 of 40 nights with 18 partly alike rows were outside their bound, and the job was still refused.
After a redraw, one such night in 40 was outside even with the full margin, since its residual was under three deviations. A night that suspects a new crowd now counts that residual regardless.

## Limits

Take two datasets with the same row lengths. In one, m rows at the bound point in independent random directions. In the other, they point along one random direction, with random signs.
Every release of lengths has the same law for both, and every item's sum has the same mean and variance. They differ in how pairs of items go together.

On p probes, an entry of the long rows' Gram matrix has the variance c / (2 mu²) from noise, and F / p² from the unlike rows. The unit is R², c is 1.5 at three sites, and F is the sum of those rows' fourth powers of length.
So the eigenvalues spread with the deviation b, where b² = p c / (2 mu²) + F / p. For every p, that is at least sqrt(2 c F) / mu.
A crowd of m < b rows raises no eigenvalue out of the spread, and ruling one out takes m of about 3 b.

| case | F | mu² | 3 b | the crowd that matters |
| --- | --- | --- | --- | --- |
| R = 18, at the most that one matrix may have | 8 | 10 | 3.7 | 3.7 |
| R = 18, with half of a usual night | 8 | 1 | 6.6 | 3.7 |
| The default bound, with half of a usual night | about 30 | 1 | 9.2 | 9.7 |

So a usual night cannot rule out the crowd under the high bound. Under the default one it would need half of its exposure for that, and more than the other half for the look that covers the shorter rows.
This is a calculation for Gram matrices on random probes, and no proof about every possible release.

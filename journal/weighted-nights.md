# Why nights are refused under both powers, and in a long year

## Problem

An independent, model-run test found that, with both powers at 0.5, the default refused 19 of 27 jobs of the realistic sequences. On other rows, half of the nights stated about one component's worth and bought up to seven rounds.
Without a window, nights on 150,000 users were refused from night 85.

All figures here are of one draw, in one process at three sites, against exact PCA under the true counts.

## What the check got wrong

**It priced noise as a trend.** A residual r that points to a value g lower costs r² / g. The check took every residual to point two thirds of the way to the last spare.
By exact products, those of `counts` point to 0.23 to 0.25 of the last component's value, which is the level of a random step. The last spare is at 0.86. So it stated 1.7 to 2.3 times the miss.
Now only the part of a night's miss that its parent did not have gets that price. A cold job's last residuals are noise's, and what is still to come shows in its gain.
So a cold job also stops sooner: that of `counts` spent 3.4 for 4.4, and missed 0.57% for 0.47%.

**It missed what chance gives a flat spectrum.** With k = 14 on 8 tastes, a cold job missed 1.15% and stated 0.65%. Seven components then lie inside the bulk of 2,000 nearly equal values, and no residual shows how far its edge is. Even the price at the last spare gave 0.65%.
But that edge follows from the mean value and the rows' mean square (Marchenko and Pastur), and exact PCA has at least that. With it the job states 0.87 to 0.93%, which keeps the bound. The true edge is 3% higher still.

**It counted a chance spike in ordinary rows.** On 24 probes, about one look in 100 has one, and it is worth several components: one night stated 39% for 1.7%. Only a further round could dismiss it. Among the shorter rows it now counts only as far as the other rows cannot explain it. The test is in tests/privacy/test_spikes.py.

**Lagging weights made false components,** which nights then chased. On rows with daily releases, 0.11.0 bought four to six rounds in such nights, and once missed 9.9% for a stated 0.9%. [Weights now follow the counts](items-by-their-rows.md), and none of 19 such nights took over three rounds or stated over 0.7%.
We did not have the finder's rows, so these two are our reading of its second form.

## What is left is a true miss

With a window of 30 days, as missed / stated, in %:

| night | `counts`, 0.11.0 | `counts` | `thin` | `crowded` |
| --- | --- | --- | --- | --- |
| 0 | 0.45 / 0.96 | 0.57 / 0.63 | 0.58 / 0.82 | 0.18 / 0.28 |
| 1 | 0.55 / 1.13 | 0.64 / 0.84 | 0.71 / 0.75 | 0.28 / 0.31 |
| 2 | 0.68 / 1.16 | 0.76 / 0.82 | 0.83 / 0.93 | 0.38 / 0.41 |
| 3 | 0.76 / 1.45 | 0.81 / 0.79 | 0.94 / 1.26 | 0.47 / 0.66 |
| 4 | 0.84 / 1.51 | 0.88 / 1.15 | 1.01 / 1.22 | 0.55 / 0.59 |

An item power gives every item about the same variance. So the spectrum is flat, and exact PCA owes much to the sampling noise of items with 100 to 300 rows, of which a thirtieth is new each night.
A night follows that as a Kalman filter would. By calculation, `counts` levels off near 1.3%, and holding it at 0.8% takes a pass of 0.23, where a whole night has 0.18. Without a window a night has a twelfth of that.
**So these refusals are right, and the sequences do not commit every night.** Caps that follow the weights changed the true miss by under 0.03% here, as nearly all of these items are about as rare.

## The year

`python benchmarks/year.py` now has its first refusal in night 198, at a true miss of about 0.8%. Then 70 of 71 nights were refused, since a refused night loses what it paid for, and its parent ages. A quiet night spends 0.02, of which the pass gets 0.0034. Further rounds take the mean to 0.025 at first, and to 0.034 once erasures have thinned the rows. A year affords 0.022.

These are 24 nights without further rounds or looks, and the means of the last 12:

| change | missed, % | stated, % |
| --- | --- | --- |
| none | 0.60 | 0.74 |
| twice the pass | 0.45 | 0.70 |
| three times the choice | 0.51 | 0.74 |
| 80 times the choice | 0.44 | 0.77 |
| twice both | 0.44 | 0.65 |
| 0.6 of the pass, and 1.8 times the choice | 0.57 | 0.86 |
| the pass's own steps as the choice's prior, at 0.6, 1 and 1.5 of their size | 0.59, 0.61, 0.59 | 0.69, 0.75, 0.79 |

**Doubling both whenever the parent stated over 0.35% failed.** It costs 0.005 a night, and the check's own noise still buys further rounds, so night 83 had spent 4.45. Without it, night 70 had spent 3.66, at 0.025 a night.
What is left to try is a check that pools several nights, a cheaper cold job, and letting a night start from a refused one's result.

## The sweep

`benchmarks/sweep.py --first 8000 --chains 60` has 300 jobs, none with an item power. It ran at commit 971a7d32, in one draw. The figures of 0.11.0 are those of the review that proposed pricing only new residuals.

| | 0.11.0 | now |
| --- | --- | --- |
| Committed | 234 | 248 |
| Of those, without a bound on the variances | 30 | 1, which is now refused |
| Outside the cost's bound, committed or accepted | 11 | 2, both refused |
| Refused at a miss under 0.5% | 8 | 4 |

Another 288 jobs drew ten weightings, communities on rare items, risen items and unused columns, and were judged under the true counts. Of 267 commits, one was outside the bound, at 1.69% for 0.90%. One job was refused needlessly.
The author of the changes wrote that generator, so it is no independent test.

The reconstruction search on CiteULike-a, with both powers at k = 64 and three jobs, recovered no row of one user. Its largest fragment was 28 of 229 items, from the model.

## Still wrong: a trend on old items

An independent test found nights under `--idf` that commit at 3% for a stated 0.5%, in 4 of 33 draws. The look ends once one noisy Gram matrix is under the gap.
A flat spectrum is worse. With 70 to 100 users on 30 of 3,000 equally popular items, the trend has up to twice the first component's value. By calculation the other items blur it even on the search's 128 probes.

| | nights that missed 19 to 27%, and stated under 2% |
| --- | --- |
| 0.11.0 | 12 of 44 |
| now | 14 of 26 |
| with the masses' full exposure again | 20 of 46 |

So this release may be worse at it, and the cause is not traced. The scout of risen items still goes by masses, where the counts are more precise. That is the next thing to try. The expected failure is in tests/known/test_private_jobs.py.

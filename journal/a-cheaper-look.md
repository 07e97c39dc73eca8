# A cheaper look for rivals

## Problem

Two kinds of nights were refused at a true miss of 0.25 to 0.4%: those on 150,000 users without a window, from night 52 to 56 on, and those on 2M users under `epsilon = 13`.
Booking each release to its caller showed one cause. [The look](ruling-out-rivals.md) took half of a night's exposure, and half of that went to sums of squares whose answer was plain.
One was about 90 times the gap that it had to rule out, another was zero, and both were measured to a seventh of that gap. Under the epsilon, such a sum left the Gram matrix too little, and the rest of the refusal was `unseen_cost`. That shows on 1M users and 2,000 items too.

All figures are of `benchmarks/realistic_nights.py thin`, on a `Chain` in one process, and one draw each unless they say otherwise. The chain of 150,000 users has 1,000 items and three sites.

## What each change gains

| change | before | after |
| --- | --- | --- |
| Sums of squares in steps, from a sixteenth of their exposure, and Gram matrices from half of theirs. A quiet night on 150,000 users, in exposure | 0.030 | 0.022 |
| A cold job stops at a stated 2.5 times its `loss` once a full round gains little. Its exposure and its true miss | 2.84, 0.03% | 1.39, 0.06% |
| A crowd adds to the variance of a usual entry's item, and not to that of a night's steps. The gap under the epsilon, in rows at the bound | 45 | 65 |
| The check's sketch clips 15 / mu² rows, if that is over 30 / mu. Its allowance for noise under the epsilon, from repeats of one check at five times the rows | 0.27% | 0.12% |
| A cold job too checks again before it buys a round | not measured apart | |
| A spike that the other rows may explain ends once a scout has followed it. A night with such a chance spike | 5 rounds, 1.6% stated for 0.14% | 2 or 3 rounds, and it commits |
| Looks with and without the narrow rows have separate averages, and those rows' sum has three times the exposure. Nights beside 8 repeaters that commit outside the bound | 1 of 16, and 3 of 16 with the first change | 1 of 32 |

The last was a bug. A precise Gram matrix without the narrow rows was averaged with a noisy one that had them, which hid their crowd.

## The result

| | before | after |
| --- | --- | --- |
| 150,000 users: the first refusal | night 52 | None in 100 nights, on seed 0 and on the fresh seed 31. The worst missed 0.44 and 0.50%. |
| Its mean night after the events | 0.037 to 0.045 | 0.039, 0.040 |
| 2M users, `epsilon = 13`, seed 504: refused nights | 2 of 2 | 0 of 14, with a draft that clipped twice as many rows in the sketch |
| The same on the fresh seed 531 | | 0 of 12. Every fourth was scored, and missed at most 0.29%. |
| Trends, nights, variances and means of the catalogue, with that draft: needless refusals | 15 or 16 in each of three draws | 13 |
| Their commits outside the bound, of about 200 | 1, 1 and 3 | 3 |
| "17 new long rows", a crowd that no look can see: commits outside the bound | 60 of 116 draws | 61 of 116 |
| "21 new long rows": the same | 8 of 16 | 7 of 16 |

**A year on 150,000 users does not fit.** It affords 0.022 a night, which is what a quiet night now spends. But the miss drifts from 0.25 to 0.38% in about six nights, the check states twice that, and a second round for 0.07 follows.
The old mean was no higher only because its last nights had nothing to spend. At this pace the extra budget ends near night 110, by calculation, so most of the longer run is owed to the cold job.

## What failed

- **No second rounds on quiet nights.** A night spends 0.022 and the miss levels off at 0.38%, but the check states 0.9 ± 0.13%, and 10 of 35 nights are refused.
- **Clipping 1% or 8% of the rows in the choice.** The miss levels off at 0.34 or 0.35%, and the stated one stays.
- **A second check before every second round.** It has the same probes, so it mostly repeats the first: 0.037 a night for 0.036.
- **Reusing an earlier look without a new sum.** A chance spike then stood for 18 rounds. A direction that a round had dropped would also have gone unseen.
- **Borrowing from later nights** was not tried. By calculation it reaches night 200, and it ends the promise of a year at the full pace.

## Still wrong

- The check takes each residual to point near the spares, and so states twice the miss that noise has made. Telling such residuals from a trend's is what a year on 150,000 users needs.
- Where the other rows blur a crowd, `possible` leaves them out, so such a crowd counts as ruled out. That is why the two cases above commit at about 1% for a stated 0.6%.

## The sketch clipped too much

On small data under a strict epsilon, 15 / mu² was up to half of the rows. On Gowalla at an epsilon of 4, which misses 36%, `privacy_cost` was then under 0.5% in 3 of 10 draws, with 47 to 64% in `unseen_cost`. It was 17% or more in five draws before.
That term now clips at most a twentieth of the rows. Five draws then stated 10 to 44%, for a true 20 to 37%.

The symptom has a second cause, which stays. At that epsilon, CiteULike-a gets lines for 10 to 42 items, and all of its miss of 94% lies in the others. One of four draws stated 0.45%, with 89% in `unseen_cost`.

## Why no small rule gives a year

On the fresh seed 7500, in a world of 140 nights, the first refusal came at night 85, and not near 110. Five of the ten nights before it missed 0.50 to 0.60%. Release 0.10.0 was refused on the same rows at night 12, and in every night from 17 until we stopped it at 30, so it did not keep that promise either.

The limit of 10, less a cold job's 1.4, leaves 0.0236 for each of 365 nights. A night of one round spends 0.018 to 0.022, and each second round about 0.07. So at most one night in 13 to 44 may take one, where the check asks for one in about four to six.
Without them the true miss levels off at 0.4 to 0.65%, and the check states twice that. A higher threshold for second rounds therefore only moves the refusals forward. The check must first tell noise's residuals from a trend's.

## A lower loss

Commit 3bc90a9a spread a cold job's exposure over more rounds for a lower `loss`. It was taken out. These are means of three draws at a `loss` of 1e-6.

| rows | missed with it, % | without | rounds | bytes with it |
| --- | --- | --- | --- | --- |
| A flat spectrum, k = 8 | 0.98 | 0.95 | 18 for 13 | +38% |
| The fault campaign's counts, k = 56 | 3.33 | 3.39 | 18 for 13 | +37% |
| Eight tastes, k = 24 | 0.073 | 0.070 | 16 for 11 | +64% |
| Baskets, k = 8 | 0.074 | 0.064 | 16 for 11 | +51% |

The campaign's greedy job still reaches its cap of 20.8 MB. Without a cap it sends 29 MB, where it sent 40.

## What the new noise showed

The private fault campaign then failed on two variances, each for an older reason.

- **A cold job's variance was 5.4% too high.** The band that no cap touches counted from 3.5 deviations, which noise passes in about one job of 200 at k = 10. From 4.5, as for the bounds, that job is 0.2% off.
- **A night's variances were together 2.3% too high,** at k = 56. The rounds raise each value to its noise, and the night took those for its likely variances, though they were 35 to 75% too high.
  On that night's rows, the campaign's limits fail in 25 of 113 draws. Scaling the values to their measured sum leaves 18 of 130. Doing without likely variances in such a night leaves 3 of 125.

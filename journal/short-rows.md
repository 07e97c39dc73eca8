# Single rows in the lines of rare items

**Problem.** The goal is that `tests/leak` rebuilds over half of no solo row in 100 draws at the default limit, on both real sets. Release 0.2.0 gave away 6 of a row's 9 items.
In 0.5.0, 3 of 24 draws on CiteULike-a had a hit, and someone who knew 3 items of a planted row of 9 named 42% of the rest, for 20% by chance.

**Decision.** In every job, an item of under 6 rows has no line. A row's part of the lines of items of under 64 rows has a breadth of n² / 32, and at most 16, where n counts its items that have lines.
Both rules only tighten a bound, so the proof is as it was. [The privacy page](../docs/privacy.md#what-the-search-finds) has the result.

## The search

Each run is a first job and 7 nights of a 7-day window at k = 200, followed by redraws at an exposure of 10. A *hit* is a solo guess that is 90% right and has over half of a row.
Hits are too rare to tune on, so we also counted *close calls*, which are the same at 75%, hits included. There were about 15 for each hit on CiteULike-a, and fewer on Gowalla.

Over half of a draw went into inverting matrices, of which it needs only the diagonal and one product. A Cholesky factor took a draw from 28 to 19 s on a busy machine, with the same 29,747 guesses.

## Which rows were hit

We expected short rows. **They were long.** All four hits in 17 draws were of one row of 103 items, and the close calls were of rows of 45 to 242. Their items have about 4 to 30 rows each.
Such a row is most of a small topic, so a component turns towards it, and its score then marks all of its lines at once. Each line shows little, but the row has a hundred.
It is the row itself that shows, and not only its topic: with five such rows held out of the jobs, 6 draws had no close call, against about four in each.

Gowalla's hits are of rows of 7 to 22 items. A group of rare items stands out together, and the row's part picks its own out of the group. That needs luck in only a few lines.
The planted rows are a third kind: their lines hold nothing but the row and noise.

## What was tried

| rule | solver | CiteULike-a: draws, close calls, hits | Gowalla: the same |
| --- | --- | --- | --- |
| n / 32 for short rows, only where noise is loud | 0.5.0 | 14, 56, 3 | 4, 0, 0 |
| the same, redrawn at a limit of 4 | 0.5.0 | 7, 10, 0 | |
| 6 rows for a line, and a breadth of 32 over rare items | 0.5.0 | 3, 9, 0 | |
| a breadth of 16 | 0.5.0 | 8, 0, 0 | |
| a breadth of 8 | 0.5.0 | 6, 1, 0 | 6, 10, 0 |
| 16, and n² / 32 with n of all a row's items; rare under 48 rows | 0.5.0 | | 12, 3, 1 |
| the same with n² / 64, and rare under 64 | 0.5.0 | 20, 0, 0 | 20, 3, 1 |
| n² / 64, with n of the items that have lines | 0.5.0 | | 80, 1, 0 |
| **n² / 32, with that n** | with guided lines | 30, 0, 0 | 30, 0, 0 |

With no rule at all, 65% of a planted row's rest came back. A least mass of 4, 6 or 8 of the largest values gave 22%, 18% and 18%.

## What each rule costs

These are first jobs at six sites, one draw each, by `benchmarks/privacy.py`. The real sets are at k = 64, with recall@20 over exact PCA's and the items resolved. The others are at k = 16.

| rules | CiteULike-a: missed, recall, resolved | Gowalla: the same | Zipf counts, 80,000 x 12,000 | Zipf ones, 30,000 x 20,000, 100 a row |
| --- | --- | --- | --- | --- |
| none | 29.7%, 1.05, 93% | 14.3%, 0.84, 38% | 0.37% | 0.95% |
| 6 rows for a line | 31.4%, 1.03, 70% | 14.2%, 0.81, 24% | | |
| and a breadth of 16 | 48.3%, 0.86, 45% | 14.4%, 0.80, 24% | | |
| and n² / 32 | 53.2%, 0.79, 24% | 16.3%, 0.61, 7% | 0.36% | 1.98% |

That is dear on small data. We chose privacy, as the goal said to. Rows with few rare items pay nothing, which is why the rules can hold in every job.
The rule of 0.5.0 scaled down every short row, and would have had thin, crowded data refused.

## What failed

- **A lower limit.** At 4, the same rows still came close in 6 of 7 draws. A redraw keeps the directions of the full exposure, so that overstates it.
- **A limit on the whole row alone.** It leaves a short row its full cap, and Gowalla had 10 close calls in 6 draws.
- **Counting all of a row's items.** A row of 22 with lines for about half of them is a short row to the search, and was hit.
- **Choosing the lines anew each night.** A night's count has a deviation of 16 rows or more. On 3,000 rows, the resolved items fell from 91% to 20%. Nights now keep their parent's lines.
- **Masses as counts.** Beside a column of amounts, a mass has the noise of hundreds of rows, so well-filled items can lose their lines. A first job on uneven values now counts ones, if over 0.1% of the mass is at stake.
- **No rules under a strict `epsilon`.** The planted rows rose to 31% at 13.
- **Trusting a quiet search, twice.** In 0.5.0's development the planted test passed because the directions had overflowed. This time the observer got the probes only of items with lines, and so was blind to the others.
  The search also starts from the rarest items, so it must skip those without lines.

## Rows of two to four items

A hit starts at five items. But 100 draws on Gowalla also guessed unshared rows of 2 to 4 items 50 times, and held-out ones once. We took 6 to be chance, and listed a possible leak.

**The comparison was wrong.** It counted a row again in every draw, so it turned on which side of the split a handful of rows fell. The same two commands on release 0.6.0 gave these rows:

| row | rows that have each of its items | draws that guessed it | the same, with the 11 sought rows removed from the data |
| --- | --- | --- | --- |
| 16373 | 259, 670, 369 | 12 | 3 |
| 16761 | 497, 112, 189 | 6 | 3 |
| 19357 | 670, 594, 183 | 4 | 1 |
| 25018 | 497, 181, 594 | 3 | 3 |
| 15018 | 179, 138 | 1 | 3 |
| three more of popular items | 73 or more | 1 each | 0 |
| three with a rare item | 4 to 9 for the rarest | 1 each | 0 |
| 9303, always held out | 670, 369, 409, 459 | 8 | 1 |
| 17763, always held out | 183, 563, 143, 589 | 1 | 3 |

Every row that recurred is still guessed when it is in no job. Its items are popular and go together, which is what PCA finds, and one user happens to have exactly those.
The total fell from 33 to 13, but the rows were picked for their luck in the first runs: the two held-out ones fell as much, from 9 to 4.
In the two fresh runs below, the first four rows were guessed 8 times while they took part, and 9 times while they did not.
An observer needs no message for such guesses. The 5,356 pairs of its own 104 most popular items hold two unshared rows of the other sites, and a draw's 5,400 short guesses hold a third of one.

The search now counts distinct rows, and makes Fisher's test against the rows that a coin held out at the same sites. `--short-half` holds out half of the short rows, so that two runs have each row once on either side.

    python -m tests.leak gowalla.npz -k 200 --nights 8 --window 7 --no-processes --redraw 10 --draws 50 --secret 4 --short-half 0    # and 5 with 1

| runs and search | exposure | draws | sought rows guessed, of 10,355 | held-out ones | p |
| --- | --- | --- | --- | --- | --- |
| the two above | 10 | 100 | 11 | 2 of 1,170 | 0.86 |
| both halves | 10 | 100 | 4 | 7 of 12,695 | 0.81 |
| both halves, growing sets of up to 4 only | 10 | 2,000 | 11 | 7 of 12,695 | 0.13 |
| the same | 100 | 40 | 4 | 0 | 0.04 |
| the same | 1,000 | 20 | 33 | 1 | 3e-11 |

The rows with a rare item worried us more: all six runs had five sought ones, and no held-out one. The search's first three steps find just that kind, and are cheap, so we ran them alone for the last three lines of the table.
At the limit, 8.4 million guesses found a sought row 1.9 times as often as a held-out one, with a 95% range of 0.7 to 6. So an effect is neither shown nor ruled out, and at a hundred times the limit the test sees it plainly.
Some effect must exist, as in any noised sum: a row of two rare items has a mu of 1.1 in their lines. But about one guess in 500,000 was a sought row, and the search does not say which.
`tests/leak/test_chance.py` repeats the comparison on generated rows, at 10 and at 1,000.

## Sums that the search does not read

Two kinds of release have no side that maps back to items, so the search has nothing to read in them. We checked them on their exact sums instead, in `tests/privacy/test_release.py`.

- **The long rows' squares** are one number, made from each row's length alone. It cannot name an item. It shows a row at the bound by at most 1.4 deviations.
- **The variances** are made from a row's length and its scores on the job's directions. An item that does not cross has no loadings, so swapping it for another such item changes no integer of those sums.
  For the other items, they show how far a row lies along a direction, by at most 4.5 deviations in a release. If a component is nearly one item, someone who knows all other rows can so learn that a row has a large value there.
  That is the confirming of a row that the default limit allows, and `epsilon` bounds.

The worst-case rows reached both releases, and filled the bound of the first. But in 0.6.0 they moved the sum under each component's own cap by only 0.5% of its bound, so they would have missed a wrong bound there.
The test now adds rows along the components, which filled that bound and did not pass it.

## One large value

With all probes back, a row of one huge value put its item in 16th place of 200 on average. A small sum is bounded only as a whole, and such a row spends all of that on one item.
A row is now scaled down on the probes until no item without a line has a value over the usual bound. That gives 88th place, where chance gives 100 ± 20.
Where 2% of the rows have spikes, or a quarter have prices, the usual bound is near the row bound and mutes little. The item then came 66th and 78th on average, and never first, in 8 jobs each.
Items with lines are left alone, since the check needs their large values to price them.

The test of this once failed after an unrelated change redrew the noise. In one job the item's count came out at 5.8 for a true 1, so it got a line, as did three empty items.
It then led those four in 5 of 13 passes, and the test took each lead for a chance of 1 in 200. The test was wrong: the item had a line in 3 of 68 jobs, as its count of 1 predicts, and an empty item in 1.5%.
With lines forced on all 200 items, its mean place in 80 passes was 106th, and it led twice. The test now gives the other items lines of noise, and counts the jobs with a line separately.

## Earlier reports

Twelve scripts once showed faults at the border. We ran them again on real nodes.

| scripts | now |
| --- | --- |
| A heavy user as a component, cold jobs that eat the nights, a new limit that is not asked for, a refund beside open sites, two of revoked certificates, and a silent request | All seven pass. |
| Five that read a row off the first `gram` message: a site of one row, an erased row, a lone row with and without centring, and many cheap jobs | They stop at decoding, since that message no longer has the squares without noise. `tests/leak/test_single_rows.py` has each case for today's messages. |

## Limits

- The four constants were set by the search on two sets. They prove nothing, and a better search may find more. Only `epsilon` is a guarantee.
- A short row of popular items can be guessed whether or not it took part. Taking part may make a short row of rare items a few times likelier to be among the guesses.
- Draws on one run share its directions, so they are not independent.
- Noise gives a line to about 3% of the items of one row in a first job, and to more in a job with less exposure. The count itself shows a row by 0.4 deviations.
- An item that dwindles to a few rows keeps its line until it has left or a cold job runs. So do the items of a version of 0.5.0.

Scaling down only a row's rare entries, and not all of it, might win back part of the cost. It is untried.

## The rules in full

In the sums of a rare item, there are few other rows to hide a given one. Every pass therefore
follows two more rules, based on the items' noisy counts.

- **An item in fewer than about 6 rows is left out**, and is published as
  unresolved. A warm job keeps its parent's items, and adds an
  item once its count has clearly risen. Raising `exposure_limit` can lower this minimum. The counts
  are noisy, so up to 4% of the items in one row get in. The minimum rises where many items have no
  rows, so that noise lets in few of them. Under an `epsilon`, a first job may add the items of
  [a second count](counting-short-rows.md), under the same minimum.
- **A row's contribution to all items of under 64 rows is limited as a whole.** If a row has n such
  items, its exposure in each is at most n / 32 or 16 / n of the usual
  amount, whichever is less.

Where a few very long rows take the counts to their ceiling, both numbers of rows rise
with the counts' noise.

In a sum over random directions, one large value could identify its item. A row with an unusually
large value in an item that is left out is therefore scaled down in those sums. The Gram matrix of
the longest rows has a mu squared of at most 2. It may have up to 10 only without the rows that have
a value of over a quarter of its clipping threshold.

## What the search finds

The reconstruction test searches for rows in everything that one of six sites receives, at the
default settings. That site decodes every message that it can, reads the published model, and is
also given the other sites' exact counts and covariance. **The test is evidence, not proof.**

    python -m tests.leak rows.npz -k 200 --nights 8 --window 7 --no-processes \
        --redraw 10 --draws 50 --secret 2

The test guesses lists of items. A guess *recovers* a row if it has over half of that row's items,
and at least 90% of the guess is right. It is *solo* if no other row has over half of the guess, so
that it describes one person. The test attacks a first job and seven nightly ones. Since one draw of
the noise says little, `--redraw` also repeats the passes with new noise, at the full default limit.

| Data, at k = 200 | Rows recovered by a solo guess in the eight jobs | Draws with any such row |
| --- | --- | --- |
| Gowalla | None | 0 of 50 |
| CiteULike-a | None | 0 of 50 |

The eight jobs were searched with today's solver, and the 50 draws with that of release 0.9.0. The
search does find the following.

- It recovers fragments of long rows, such as 31 of 203 items, and lists that several people share.
- It guesses a few rows of 2 to 4 items. The table counts only guesses of five items or more,
  because shorter ones often match by chance. On Gowalla, the 50 draws guessed 6 of 10,355 such
  rows, but also 1 of 1,170 [control rows](short-rows.md#rows-of-two-to-four-items) that
  were in no job.
- It guesses at the less common items of twelve rows at the row bound, from the sums over random
  directions. Of 48 guesses, 7.5 are right by chance. In eight draws, one such sum gave 8.4 on
  average, the best of a job's sums 9 to 14, and all of them together 6 to 15.
- An attacker who knows 3 items of a planted row of 9, and has 30 candidates that no other row has,
  names 18% of the remaining items, where chance gives 20%. With `epsilon = 13`, under which the
  items' counts are noisier, the attacker names 25%. These two figures are of release 0.6.0.

# Far rows that no night can see

## Problem

Beside a column such as years, the row bound is about 2,000, so one row can outweigh every component. The distance bound clips it, and a noisy count tells whether there was one.
A night without extra budget saw only about six such rows. With fewer, it committed a version that missed 56% of exact PCA's variance, stated 0.02%, and said nothing else.

## No rule can see them

The first guess was that a better sum of the clipped mass would do. But any such sum has one row as its sensitivity, and a whole night of a year's budget has a mu squared of about 2.
Whatever a job decides from its releases, a test that refuses 98% of the nights with the row then refuses 74% of those without it. That is the privacy guarantee itself. Telling the two apart takes a mu squared of about 20.

| option | verdict |
| --- | --- |
| Add what the count cannot rule out to `unseen_cost`, and so refuse | No. That is about 99% on every sound night that is short of budget, and on every job under a strict `epsilon`. Tables that earlier releases served for a year would stop after some weeks. The remedy, to subtract the year before loading, clips the same rows. |
| Drop the count, since the figures refer to the rows under both bounds | No. It would delete 90 lines and save 0.16 of exposure a job, but jobs that can see such rows promise to refuse. |
| Pool the counts of successive nights | Not built. By calculation it sees one row after 60 nights. |
| Let the site that has the row refuse | No. That reveals the row. |
| **State the count's upper end and its cost, and tell the site itself exactly** | Chosen. |

## What a job now says

- `solution.privacy.possible_far_rows` is the count's upper end at three deviations, and `possible_far_cost` is what clipping so many may have cost. Both are 0 once one row is ruled out. The report and the status page show them. They do not count against `max_privacy_cost`.
- `farspan status` has how many of the site's own rows the distance bound moved, and the share of the squared distances that it removed. That is exact, costs no budget, and shows a single row.
- A night with budget ruled out a row at 2.3 deviations, and so overlooked one in 50. All jobs now go on to 3. Each count has the exposure of all before it, and not three times that, so by calculation a night without far rows spends 0.16 for 0.14.
  On the catalogue's "a new large value beside years", 30 of 30 draws are refused.

**Such a version still commits,** and its `privacy_cost` refers to the rows under both bounds.

Since release 0.12.0 it does not: [each site measures its own far rows](bug-figures-that-decided-nothing.md#far-rows).

# Messages showed more than was paid for

**Found by** the project's own records.

## A small night's probes

Their noise was halved where it would leave the cost to chance, and they were booked as before. The job now pays the difference out of `allowance.most`, and keeps the noise as far as it cannot.
Full noise on every night [had failed](bug-heavy-row-in-the-probes.md), and a larger fixed share would have cost large nights too.

**Cost.** Such a night spends up to 1.45 times its `usual`. The pace falls to match, and less is spare for trends.

**Tests.** `test_the_probes_show_no_more_of_an_entry_than_is_paid_for`, which allowed four times the payment before, and `test_a_small_night_s_probes_show_no_more_than_is_paid_for`.

## Gram matrices: not solved

Booking them as they are would take a first job past the whole limit, so only noise can mend it. True costs of a first job and its second night, in percent, with one secret:

| Gram matrices | Zipf, 60,000 x 400 | Zipf, 20,000 x 1,500 | the demo's | equal, 80,000 x 1,000 |
| --- | --- | --- | --- | --- |
| as they are | 0.11, 0.16 | 0.45, 0.46 | 0.30, 0.31 | 0.10, 0.13 |
| 32 times the variance, which pays for covered rows only | 0.23, 0.35 | 0.84, 1.04 | 0.40, 0.47 | 0.40, 0.44 |
| and no row beyond the covered part, set at the 98th percentile | 0.61, 0.78 | 1.80, 1.83 | 0.74, 0.89 | 0.54, 0.55 |
| an eighth of a pass each, with noise for rows up to the 99.9th percentile | 0.98, 1.11 | 1.71, 1.68 | 0.86, 0.92 | 0.41, 0.43 |
| the same with a third of the variance, as masks would give at four sites | 0.43, 0.59 | 0.94, 1.22 | 0.54, 0.61 | 0.23, 0.27 |

So full payment costs three to nine times the variance. The demo would just pass, but the second set would be refused under every variant, and the first under one, though
`test_crowded_rows_need_no_acceptance_cold_or_warm` requires both to pass. The accuracy rests on what is unpaid.

Raising the noise only where it is nearly free was built too. It changed nothing at 60,000 rows. At two million, most matrices got under twice the noise, of the 38 times that it takes, since such a job's passes
have already taken what is free. It was not kept.

## Moments: not solved

They are booked for an entry of one unit, and one of two units shows four times that. A unit that covers the largest value doubles the noise on counts of plays. That failed 11 tests of answers and figures,
some of them by breaking the bound, so it was not kept. Such entries are rare, and a job shows at most a quarter more of them than it pays for this reason.

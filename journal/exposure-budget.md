# The exposure budget's books

**Problem.** Nothing added up what a site had shown. Lasting noise hid a row for some nights, but 30 cold nights gave
4 solo rows of CiteULike-a away, and 28 of Gowalla. With fresh noise only, searches on the sum E of 1 / sigma^2 found:

| E | searches | solo rows rebuilt |
| --- | --- | --- |
| up to 18, sigma of 1.5 or more | 16 | none |
| 10 to 19, cold at sigma = 1 | 3 | 1 in each |
| 30 to 36 | 8 | 1 in two of them |
| 72 to 150 | 6 | 2 to 14 |

So the default limit is 18. It was chosen on these same runs, and its margin is thin.

## Choices

These were settled by argument and by `tests/exposure`, not by measurement.

| question | chosen | rejected, and why |
| --- | --- | --- |
| When to pay | Each pass, by its digest, in the site log. A replay or a repeat finds the digest and pays nothing. | The whole allowance at the start: a large job uses a small part of it, and an early refusal would cost as much as a result. |
| Who sets the noise | Every site offers, the home pins the least, and each site still enforces its own limit. | Each site by itself: masked sums rely on the others' noise. |
| The early plan | Kept, if no site last reported less room than the home has. | Dropping it costs every small private job a round trip. |
| When exposure lapses | A pass is booked on the last day that its rows can have. It counts while that day is in the next job's own window. | The wall clock: one that leaps would refund rows that are still read. The stored days: deleting and reloading would refund. |
| The year | Counted in warm jobs. | Counted in days: it needs a clock, and a quiet month would be spent in one night. |
| A site that lost its log | Every site, an open one too, sums all passes that it sees, free ones too. The lost site pays the difference. | Counting the budget as spent: `site resume` would no longer be enough, and admins would renew by habit. Telling the others before each pass: a round trip a pass. |
| Cold jobs | Each takes a third of what the nights can spare at a quarter of their pace. | Only the reserve of 4.5: the second model gets half as much as the first, and the fourth an eighth. A fixed 3: six of them end the nights. |
| The same bits | A repeat gets its old allowance. Allowances move in quarter octaves. | An allowance from what is left alone: a repeat would have other noise, and pay again. |

## What it does not cover

- Passes are in step, so another site has paid for a pass about when the lost site sent it. A job that ends at that
  moment can leave one pass unwitnessed.
- A wiped site also forgets its renewals, so it pays for the dataset's whole past.
- Rows that were shown before this budget existed start at zero.

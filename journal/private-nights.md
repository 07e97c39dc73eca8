# How a private night finds what has changed

## Problem

A night has a two-hundredth of a first job's exposure. It saw a trend as a rise in the rows' Gram matrix on 60 random probes, and sent eight scouts after it by power iteration.
On chain 7009 of `tests/privacy/trials.py`, a trend crept up in about 50 long rows. The scouts failed, the night took the rise for harmless and forgot it, and the next night missed 3.3% and reported 0.36%.
Where noise drowned most items, nights did not search at all. And on 10,000 rows with 20 new items a night, the model missed 7% after a month.

The scouts had two faults. A start on the probes has only 60 / D of a trend, for D items. And a pass's histogram could not see 50 rows, so its cap took most of their weight.

## What was chosen

`lookout.py` sees trends, and `scouts.py` finds them. All figures below are single draws unless they say otherwise.

| change | gain by itself |
| --- | --- |
| Three bands of row length, of which the lowest counts all rows about alike | Chain 11014's trend of 35 rows shows, where it did not. With the true noise as the threshold, one of 14 to 17 rows does. |
| The first pass sums only the *fans*, whose cosine with the trend on the probes is over 2.5 deviations | One pass gives a variance of 0.096, of 0.099 at best. Four linear passes gave 0.068, which was the background. |
| Later passes shrink each value of the residual | 0.099. Shrinking the whole product gave 0.084, which is worse than no pass. |
| A night without spare exposure gives up to 70% of its pass's to the look | With the bands' weighted sum, it sees 42 rows at an exposure of 0.01. Neither change did so alone. |
| The fans' pass gets up to three times the exposure if they are few | It can hear 8 fans, for 13. A night that saw 10 and could not search had reported 3.9% for 0.4%. |
| No test of whether a dense direction would be heard | A night on 6,000 x 6,000 rows finds a trend of four times eigenvalue k. |
| Further passes keep the order of the directions | Their caps had sunk a trend that was just found. With the residual's shrinking, 1.75% missed became 0.54%. |
| A search that leaves a third of a strong rise outside is undone unless it found a component, and the rise is priced | A trend on items without lines had been missed by 15% at a cost of 0.4%. |
| A night counts again if many items without a mass seem to have rows | Over 90% of a trend in 90 rows on new items is found, for 0 to 60%. |
| A component whose value falls steeply in the check is measured again without a cap | With 15 or 18 new rows at the bound, nights had missed 14% or more, and reported under 3%. They then reported 2.5 to 11%, and one of six still fell short, by 0.7 points. See the limits. |

On 72 nights of new seeds (chains 21000 to 21023), release 0.5.0 understated 3 and overstated 5, at a mean exposure of 0.135. With these changes but the last, and a new check, none was understated and 5 were overstated, at 0.100.

A changing catalogue, as the variance missed on the rows of `tests/client/drifting.py`, under the default budget without a window:

| night | 5 | 10 | 20 | 30 |
| --- | --- | --- | --- | --- |
| searches alone | 1.9% | 5.3% | 6.8% | 6.8% |
| a tenth of the spare exposure for the pass, if the masses have changed | 1.6% | 4.4% | 5.5% | 5.9% |
| that, and more doubt for lines whose items have gained rows | 1.5% | 3.4% | 5.3% | 5.4% |
| that, and those lines scaled by their gain | 1.7% | 3.1% | 4.3% | 4.9% |
| all three, for sure gains only (chosen) | 1.3% | 3.0% | 4.7% | 4.7% |
| release 0.4.0 without a ledger, which spent up to 0.49 a night | 2.9% | 3.5% | 4.2% | 4.4% |

The spare exposure was gone after about 15 nights, and later nights spent 0.02 each. A classifier on aligned scores loses 0.006 to 0.012 of its AUC in the month, where it lost 0.024.

## Wrong guesses

- **That the spares' residuals were the main cause.** The nights that were traced had lost the trend in the search, or under a cap afterwards.
- **That a trend which the scouts could hear, and did not bring back, is weak.** Its items may have no lines. And a trend that is half found looks weak both inside the directions and outside.
- **The threshold** first took the noise of the matrix's diagonal for that of all entries, and so needed 1.7 times the rows. At 2.2 blurs, 1 of 4,000 simulated matrices of noise passes it, and 0.5% if the blur must be estimated.
- **Pricing whatever stands out of the usual rows' matrix.** With about 100 equal eigenvalues its spectrum is skewed, and cheap first jobs were refused.
- **More exposure for the pass after many items have left** gave 0.56% for 0.60%, in six draws, and was dropped.

## Limits

- **A few rows cannot be seen.** Noise spreads the eigenvalues of a 60 x 60 matrix as far as a trend in about 10 / mu rows would, and a night's look has a mu of 0.7 to 1.1. Such a trend shows once it has grown, since rises add up until a search.
  Where a few rows at the bound can make a component, the look takes up to 0.02 of exposure, and sees 12 rows in two draws of three. Nine rows were missed by 6.5% at a cost of 0.4%.
  Assuming twelve in every cost would refuse quiet nights. So such jobs also release the long rows' sum of squares, whose noise is about one row, and a night prices its rise as one direction.
  With new secrets and 9 to 39 rows, none of 48 nights then broke its bound. Six rows still did, and long rows that left could hide as many new ones.
  So a job that can afford it now [measures the longest rows by themselves](hidden-crowds.md).
  Searching for such a crowd found it only roughly, and 9 of 18 nights understated, so one of under 30 rows is now only priced.
- **A trend that a night cannot search for is priced coarsely.** Sixty probes distort a square by 18%, and on a flat spectrum they tell what the direction had before only to half of the last spare.
  The cost must cover the upper end: one night reported 12% and missed 2.5%. To be within a factor of two, it would need the trend's variance to 5%.
  A pass of its whole exposure has a noise of about 20 rows on each of 1,000 items, against 33 rows on each of the trend's 60.
- **Small data follows a catalogue only as fast as its budget allows.** The table above ends near 5%.

Two bugs are open. A night without spare exposure can add 0.5 to 0.7 points to its cost for a trend at 0.7 of its last component. Scaling each row's probes to its true length should mend that, and is untried.
A trend on new items that the night's counts miss is priced, but not found, since those items have no lines.

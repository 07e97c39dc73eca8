# Rows could be read off `variance`

**Found by** independent, model-run tests of the border: the probes, the marks and the sums. The squares were found by looking for the same mistake.

| field | how it showed |
| --- | --- |
| probes | Beside 40,000 rows of ones, a row of 7 items about 20 times each came back whole: from one message if the site's other rows used few items, and else from two nights around its erasure. |
| marks of trends | A row that shared one item with 20 fans came back whole in 5 to 10 nights. So did most of a row of ones, from one first job. |
| squares and sums | A row whose items were components stood up to 25 deviations out of their squares. The sums gave 4 or 5 of its 7 items in 80 nights. |

**Cause.** Each counted the site's other rows as noise, though a reader can project them out, subtract them or know them. The real noise covered a row's part of one value,
not of all together, and was drawn anew each night for next to no exposure.

## Fix

- **The probes leave as a pass does** (`probing.py`): an agreed cap, noise for what an entry adds to all probes together, masks, and 15% of the job's exposure. That noise grows with their number, so most nights show 32.
  What the cap takes stays at the site, and only its length leaves.
- **Marks are of rows with 32 entries or more.** A trend in short, outsized rows has none, and is priced as if all sites shared it.
- **Each component has its own cap** (`peaks.py`), from its eighth largest score. A row that is alone there is scaled down to nearly nothing, and the noise is half of any row's part, up to 0.1% of the variance.
  Without that limit, the variances of 8,000 rows were 3 to 6% off, and failed the private campaign.

## What was tried

Faults of 100 trial jobs (`python -m tests.privacy.trials --first 11000 --chains 20`):

| design | overstated | wrongly refused | understated |
| --- | --- | --- | --- |
| before | 9 | 2 | 0 |
| probes paid in full, without masks | 20 | 3 | 0 |
| with masks, and less of the noise's error added | 8 | 1 | 0 |
| marks with a pass's noise too | 20 | 3 | 1 |

The final code was not run on these. The last design still leaked: a trend's direction is made from the rows, so all other rows with a row's item pass it on.

Paid in full, a night's price on 40,000 flat rows scattered by 0.3 points, and broke its bound in both directions. So where even 32 probes are too noisy, a night's noise is halved.
A year of such nights shows up to 3.3 of an entry for 0.8 booked, about as much as its lines. A cap at the 98th percentile priced two-item rows at 20% for a true 1%, so it now rises where its bias costs more than noise.
Clipping only the scores beyond their caps left a lone row 2 deviations out, so the whole row is scaled.

Probes that only a third site could compare would need no such noise, but do nothing for two sites. They were not built.

## Cost

| true cost, and recall@20 over exact PCA's; two secrets | 0.3.0 | with the marks' and squares' fixes, and new ratings |
| --- | --- | --- |
| Zipf rows of the demo's shape, third night | 0.30 to 0.32% | 0.31% |
| CiteULike-a, k = 64 | 32 to 36%; 0.91 to 0.95 | 36 to 39%; 0.91 to 0.95 |
| Gowalla, k = 64 | 19%; 0.88 to 0.91 | 18%; 0.77 to 0.78 |

A night's passes have a sixth less exposure, and each job takes one more round trip. `quality.residuals` was empty in all 100 trial jobs, of which 45 cheap ones had it before.
The old noise also happened to price an item whose variance lies in a few large values, which now has [a price of its own](bug-understated-cost.md).

The squares' noise also raises `variance_error`: a clean table's night reported 0.14 for a true 0.004, so that test's ceiling went from 0.1 to 0.12.

## Not solved

- Marks [showed rows of 32 entries or more](bug-own-items-in-marks.md) over many nights. No search has tried a short row's popular items, through the longer rows that have them.
- Among rows with the same items, the squares show a row at up to 2 deviations a night, and on small data at as many as before.
- A night on a flat spectrum can overstate its cost about threefold. Regions whose short rows have different items can do so twentyfold, as on 0.3.0.

**Tests.** `tests/leak/test_variance.py`, and `test_the_cap_of_the_probes_spares_the_rows_that_make_the_components`. `tests/known/test_privacy.py` has what is open.

# Flat spectra

## Problem

Long, few rows with dense, slowly fading factors took 0.1.0 13 rounds and 90 bits per entry. The input is
`Recipe(36_000, 200_000, 2000, "equal", values="real", tastes=100)`, at k = 50 on six sites. The factors lie
inside each site's noise, so the merged start misses over half of the variance. The last spare ends within
4% of eigenvalue k, so rounds gain little, and the estimate of the miss is up to ten times the truth.

## Options

One run each, in one process. "Met" is the first round that misses under 0.1%, which a job cannot see.

| block (k and spares) | local passes | met | stopped | bits |
| --- | --- | --- | --- | --- |
| 62 | 1 | 10 | | |
| 62 | 3 | 8 | | |
| 60 | 5 | 8 | 14 | 74 |
| 92 | 3 | 7 | | |
| 124, with summaries as wide | 3 | 6 | | |
| **124, from summaries of 60** | 3 | 6 | 7 | 90 |
| the same, with the added spares rounded 1.8 times as coarsely | 3 | 6 | 8 | 91 |

Blanks ran under drafts of the stop rule.

## Choice

The merge doubles the block if its last spare is above 93% of its kth eigenvalue, and the room is over twice
that eigenvalue. This input shows 99% and 5.2. CiteULike-a shows 87% and 1.4, and equal popularity about 75%
and up to 1.7. The wider start needs no more local work, since the stack of summaries is wider still.

That halves the rounds, but not the bits: no option did both. Private jobs never widen, since their noise
is sized for the usual width.

## Five rounds

| change | met, by the estimate | stopped | bits |
| --- | --- | --- | --- |
| none: 28% error | 6 | 7 | 85 |
| 15% error | 5 | 6 | 96 |
| 8% error | 5 | 7 or more | |
| 15%, with 20 scouts in place of 16 spares | 5 | 6 | 109 |
| 20%, and the evidence worked out anew | 6 | 6 | 100 |
| **15%, and the evidence worked out anew** | 5 | 5 | 93 |

Rounding noise slows a Krylov space most where the gap is small. The last round was the search's. Each step's evidence had been
counted against that round's eigenvalue k, which starts at under half of its end here. The direction to rule out is the one above the
latest value, and it gains far more from those early steps: the evidence after five rounds is 120, not 5.

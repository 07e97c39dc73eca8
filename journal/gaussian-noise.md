# The noise, and its accountant

**Problem.** Noise came from a table of 65,536 quantiles, which ends at 4.3 deviations. A value near that end could come from one set of rows and not from its neighbour.
With millions of values in a message, no small delta holds. The noise was also added in float32, whose last bits can tell the two apart.

## The sampler

| option | verdict |
| --- | --- |
| numpy's `standard_normal` on an AES stream | It calls the C library's `exp` and `log1p` in its rare paths, so two machines could give different bits for one strip. Two draws on one value spend the budget twice. |
| An exact discrete Gaussian | It needs its own privacy proof, and sums of it over sites need another. Its sampler loops on big integers. Not built. |
| The inverse of the distribution, from 64 bits | One word a value, so any value can be drawn alone. But it ends at 9 deviations, and its grid grows coarse long before. Not built. |
| **The ziggurat, on AES-256 in counter mode** | 1.02 words a value. 98.5% need one product and one comparison. |

The logarithm in its rare paths is a series of our own. The tail's exponential draws start afresh beyond 8 ln 2, so they have no largest value and keep 45 bits everywhere.
A test rigs the stream, and gets a value of 34 deviations. Each run of 32,768 values has its own stretch of the stream, so a node can draw any part of a message.

Noise for integer sums is a real Gaussian value, rounded. Since s + round(x) = round(s + x), that is the ordinary Gaussian mechanism and then a rounding, which needs no further proof.
The draws have 53 bits, so at a deviation of d an integer's probability is off by about d / 2^51 of itself. Deviations over 2^32 are refused.

CPU time for a value, on a busy machine:

| | ns |
| --- | --- |
| the old table | 1.3 |
| the ziggurat, in runs of 2^12, 2^13 and 2^15 | 6.1, 5.1, 4.6 |
| of the last, AES and the kernel | 1.3, 1.8 |

## The accountant

Squares of mu add up exactly, and one formula gives delta for an epsilon. Its result goes into a version, whose hash the sites compare, so it cannot use scipy or the C library.
`accountant.py` writes it with Mills' ratio, which does not overflow at an epsilon of a million, and bisects towards the safe side.

It agrees with `dp-accounting` 0.7.0 to nine digits, from mu squared = 0.0001 to 1e6, and to eight with that library's numerical composition of 95 releases.
We meant to call the library in tests. But it needs attrs under 24, and the one lock file would have held back every deployment. So the tests have its recorded answers, and also integrate the definition.

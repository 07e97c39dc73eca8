# The lossy codec

**Problem.** Nearly all inter-site bytes are strips of residuals and steps, rounded to about 40% error.
Bits come first, then decoding speed, because every node decodes every strip. Both ends must get the
same bits on any CPU.

The data for the comparisons was messages of the one-process prototype solver at k = 64 (84 columns, four
of them scouts at 2% error), on Gowalla and on generated rows. All coders ran at the same achieved error.

## Coders

Bits a value on one strip of 8,192 rows:

| message | zstd, rows by class, nibbles | entropy by row class | constriction, by row class, without its tables and classes | chosen |
| --- | --- | --- | --- | --- |
| Gowalla, first residual | 1.68 | 1.33 | 1.30 | 1.10 |
| Gowalla, third step | 2.15 | 1.76 | 1.73 | 1.48 |
| Zipf, second residual | 2.79 | 2.31 | 2.28 | 1.82 |
| equal popularity, first step | 2.53 | 2.13 | 2.11 | 1.74 |

constriction decoded 35M to 40M values a second. Neither library can use a context that depends on what
was just decoded without a Python call for each row, so the codec is our own ANS. On the sites'
first summaries and their merge, the gain over the entropy by row class is smaller: from 8% down to a loss
of 2% in strips of 8,192 rows, and a loss of 3% to 11% in strips of 1,024, which each choose their own steps.

## Contexts

Ideal code lengths with table costs, for strips of 1,024 rows:

| model | Gowalla, first residual | Zipf, second residual |
| --- | --- | --- |
| row class alone (no table costs) | 1.435 | 2.288 |
| row class x running column mean of sizes | 1.230 | 1.959 |
| the same on square roots of sizes | 1.209 | 1.934 |
| twice as many contexts and classes | 1.223 | 1.935 |
| plus the last few rows of the column | 1.210 | 1.946 |

Most of the gain is telling scouts from other columns. So a context is now a row's class plus a fixed
offset for each run of like columns, and the running means are gone. The guess that neighbouring items resemble each
other was wrong. A wider dead zone or a shifted reconstruction point moved the bits by about 1%, both ways.

## Rounding

Trellis-coded rounding with eight states saved another 2% to 10% (typically 5%) over plain rounding with
the same contexts: 1.83 to 1.74 bits on a Gowalla residual, 1.87 to 1.69 at equal popularity. Four states
gave about 1.4% less. Without a price on bits in the search it gained little and lost on sparse strips.
It costs 2.5 ns a value to encode. On Gaussian data the codec is within 0.2 bits of the rate-distortion bound.

Steps are found by bisection on a forecast of the error, not by running the trellis. The first forecast
was a guess and came out 20% low in error. Measuring the error by size gave min(x², 1/4). On average the
achieved error is now within 11% of the one asked for, and single spiky columns reach twice it. The search uses a
sample of rows, then checks all of them, since a few large rows can hide from a sample.

A column whose length lies in a few values used to put its whole error on them: planted directions lost
45% of their variance in the start. Steps are now at most twice what would do if all values were large. That
costs 0.3 bits per entry on Gowalla and saves a round under planted directions. A limit of 1.3 cost 1.2 bits.

## Speed

Decoding was a fifth to a third of a job's CPU. The first decoder (commit 4a52f61) was tabled ANS with a context
for each value. Nanoseconds a value on a busy Zen 4 core: 3.8 scalar, 3.5 in 16 lanes, 3.2 with the bits fetched
by a permutation, and 2.1 with two vectors of states that take turns. Each step waited for a gather.

The present one has no gather. A vector shares one context, so its tables fit a register: eight tokens on each
grid, with 8-bit chances, looked up by byte shuffles. rANS refills 16 bits at a time, so it needs no prefix sums.
Eight tokens are enough because each context chooses their widths. Rejected on paper: a gather for each pair of
values (the tables outgrow the L1 cache), and zstd's Huffman coder on pairs (half a bit a value at least).

Real steps of a Zipf job, on a Zen 5 core of a machine so busy that all ran at half its quiet speed. Nanoseconds a
value, old and new in turns, as the best and the median of 96:

| strip | decode, old | new | encode, old | new |
| --- | --- | --- | --- | --- |
| 8,192 x 254 | 1.65, 2.34 | 0.68, 1.19 | 6.3, 8.2 | 3.1, 4.1 |
| 8,192 x 24 | 3.14, 4.71 | 1.71, 2.69 | 11.6, 16.4 | 7.1, 10.0 |
| 512 x 24 | 10.4, 16.3 | 10.7, 16.6 | 32, 61 | 33, 53 |
| 8,192 x 254, compiled for AVX2 | 3.96, 5.62 | 1.07, 1.72 | 8.1, 10.3 | 4.8, 6.4 |
| 8,192 x 24, compiled for AVX2 | 6.37, 9.31 | 2.11, 3.63 | 13.2, 19.6 | 8.9, 13.7 |

Tiny strips are bound by Python's calls. Compiling takes 14 s, up from 10. The coded bytes of whole jobs rose by
0.6% on Gowalla (1.2% at k = 8), 0.4% on CiteULike-a and 0.5% to 1.4% on generated rows. Wide Zipf strips shrank a
little, since their row classes are finer.

What each change gained, in nanoseconds a value:

| change | before | after |
| --- | --- | --- |
| 2, then 4 vectors of states in place of 1 (8 gained no more on this core) | 1.54 | 0.89, 0.69 |
| wide rows: one loop each for tokens, states and output | 0.71 | 0.55 |
| narrow rows: those three loops (**lost**) | 1.26 | 1.48 |
| narrow rows: one loop, with the next grid kept apart from the trellis state | 1.26 | 1.06 |
| encoder: prefetching in the first pass | 0.63 | 0.15 |
| encoder: the sampled steps are checked during the trellis | 0.56 | 0.06 |
| encoder: the trellis's prices come from a table | 1.76 | 1.02 |
| encoder, 24 columns: padding no longer multiplies by a subnormal number | 3.1 | 1.6 |

Fusing the decoder with the rounding to int8 looked promising, but that rounding takes 0.13 and widening again 0.06,
so it was not built. The checksum takes 0.07.

# How far the guards go

## Problem

A site's messages must not give away its rows, yet ordinary sparse data must pass at a small cost in
accuracy. The first guards rested on a trial in which under 1% of rows longer than 7 entries could be
solved for. So the shield hid lone entries only in rows of up to 7 entries, or more than half lone.

## What the leak test found

That trial solved against one fitted W. The rounds together say much more: each sends a correction to the last, so a
lone item's line ends within 1 to 2% of exact, against several different W. `tests/leak` stacks them,
whitens them by their rounding errors, and solves by orthogonal least squares. Whole rows rebuilt under
the first guards:

| data and method | site's rows | from lone items | from the span | from items of two rows |
| --- | --- | --- | --- | --- |
| Gowalla, k = 64 | 4,180 | 57 | 0 | 22 |
| Gowalla, k = 64 | 2,090 | 21, of 76 with a lone item showing | 0 | 27 |
| the same, textbook method | 2,090 | 76 of 76 | 0 | 78 |
| CiteULike-a, k = 200 | 777 | 65 | 112 | not tried |
| CiteULike-a, k = 200 | 555 | 61 | 144 | not tried |
| CiteULike-a, k = 200 | 389 | 32 | 172 | not tried |

The longest had 209 entries.

## Options

On Gowalla at k = 64, with five sites tried:

| shield | variance missed | whole rows | over half of a row |
| --- | --- | --- | --- |
| none | 0.01% | 911 | 3,053 |
| the first | 0.64% | as above | |
| short rows up to 7, and each other row within reach hides its rarest entry | 0.93% | 0 | 2,013 |
| the same, up to 16 | 1.04% | 0 | 902 |
| all lone entries | 2.9% | 0 | 511 |
| all items of one or two rows | 5.2% | 0 | 10 |

## Choice

The default is the fourth. Hiding one entry is a weak measure: it turns "whole" into "all but one", and
the manual says so. Only the last option really protects long rows. It costs fifty times the accuracy
contract on such data, so it is a site's choice. At 1.04%, Gowalla was over the old limit of 1% on the
shield's cost, which is now 1.5%.

With unrounded messages, five rows of 3 or 4 entries were still pieced together from their neighbours.
Rows of up to 4 entries now hide every item of two rows, for 0.02%.

**Small sites.** The limit was 2 rows per direction, which refused CiteULike-a at k = 200. With the new
shield, nothing changes at that line:

| site's rows | per direction | whole rows | over half of a row |
| --- | --- | --- | --- |
| 389 | 1.56 | 0 | 56% |
| 555 | 2.2 | 0 | 59% |
| 777 | 3.1 | 0 | 56% |
| 943 | 3.8 | 0 | 50% |
| 1,222 | 4.9 | 0 | 38% |

So the limit is 1.5. That is no evidence that such sites are safe: they leak as much as those that
already passed. A limit that mattered would be above 5, and would refuse most small tables.

**Narrow data.** A sparse site's scatter matrix has zeros, and the columns that go with both of two rare
columns are often exactly one row. The site now runs that check itself and refuses. A first form ignored
the dense columns, and refused scikit-learn's digits.

**Changed rows.** The guard matched rows by key, so loading the same rows under new keys, plus one, got
past it. Two more tables of its sketch count rows by their entries alone.

**Scaled rows.** Scaling rows by their lengths puts a row's signature in each rare item's sum. With IDF
and unit rows, equal values among lone items gave 488 whole Gowalla rows from the moments alone. Rounding
the signature away would break the exact mean, and refusing every scaled job would take away clipping,
the remedy for a heavy row. So the site makes its moments, looks for rows that they would outline, and
only then offers them. It looks further than the leak test does: at items of two rows, whose values
follow from a sum and a spread, and at counts, which are multiples of one factor. Over 32 pairs of data
and weighting, every site where the test rebuilt a row from the moments had a row that the guard finds.
The guard also refuses CiteULike-a clipped at length 1, for one list of 178 articles.

**Rounds.** The limit is 100, above the default method's own 60. It holds for the rounds that a job
comes to need too, or a tiny `loss` would get round it.

**One policy for a job.** Each node shields its own shards, so a rolling restart could mix two shields.
Having all nodes follow the first leader's policy would let a job run on under one that the operator has
since tightened, so a node that differs refuses instead. The pin is one of the job's messages, and is
lost only if both of its copies are.

## Not solved

- A scale factor still links the rare items of a row that also has common ones.
- Sending only the few largest scores in a lone item's line might protect long rows for far less than
  hiding it. The stop rule would have to allow for a residual that never vanishes. It was not tried.
- A policy cannot limit a job's method, or the number of jobs.

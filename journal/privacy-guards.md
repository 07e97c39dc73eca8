# How far the guards go

Release 0.1.0 had these. [Bounded rows and noise](privacy-noise.md) have replaced them.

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

The first default was the fourth; see "Nearly whole rows" for the present one. Hiding one entry is a weak measure: it turns "whole" into "all but one", and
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

It also counted changes that a sum does not show. Nine changed values and one new row passed, and the
items' counts then differed by that row under any weighting. So it now sketches item sets and scaled
rows too, each against its own history. A history from before that has neither, so the first job after
it is checked on raw rows only. A fully dense table skips the item sets, or one new row would be
refused for showing that it has every column. Nine rows that gain one item each were no better cover,
so a row with over three quarters of the changed entries counts as the only change. One half would
often refuse ten ordinary rows of heavy-tailed lengths. The extra sketch takes about 1 ns an entry.

**Scaled rows.** Scaling rows by their lengths puts a row's signature in each rare item's sum. With IDF
and unit rows, equal values among lone items gave 488 whole Gowalla rows from the moments alone. Rounding
the signature away would break the exact mean, and refusing every scaled job would take away clipping,
the remedy for a heavy row. So the site makes its moments, looks for rows that they would outline, and
only then offers them. It looks further than the leak test does: at items of two rows, whose values
follow from a sum and a spread, and at counts, which are multiples of one factor. Over 32 pairs of data
and weighting, every site where the test rebuilt a row from the moments had a row that the guard finds.
The guard also refuses CiteULike-a clipped at length 1, for one list of 178 articles.

That first form took all rows as an item's support, and so advised clipping only the heaviest rows. It
was the worst case: unclipped ones add whole numbers, so a count less a sum is made of clipped rows
alone. Splitting sums of up to four factors gave these rows of Gowalla, at five sites, all of which the
guard had passed:

| `max_norm` | rows clipped | whole | longest whole |
| --- | --- | --- | --- |
| 7 | 88 | 47 | 203 |
| 4 | 965 | 28 | 136 |
| 1 | 20,900 | 1, and 160 of a row's 203 items | 18 |

Now only scaled rows count, up to four, and nine tenths of a row is enough. That refuses `unit` and `clip` on
both public sets, and on none of the large generated ones. Rounding factors to powers of two was not
tried: it would change the weighting, and the heaviest row would still have a factor of its own.

**Rounds.** The limit is 100, above the default method's own 60. It holds for the rounds that a job
comes to need too, or a tiny `loss` would get round it.

**One policy for a job.** Each node shields its own shards, so a rolling restart could mix two shields.
Having all nodes follow the first leader's policy would let a job run on under one that the operator has
since tightened, so a node that differs refuses instead. The pin is one of the job's messages, and is
lost only if both of its copies are.

## Short rows: chance or recovery

Some runs named whole rows of 2 to 4 entries. Twelve runs on Gowalla (k = 64, clipped at 2 or 4, the
linking guard off) each kept half of the short rows out of the job, in six complementary pairs. They
made 41,422 guesses of that size.

| exact matches | rows in the job | rows held out |
| --- | --- | --- |
| whole | 10 | 8 |
| common | 32 | 26 |

Two rows make up 14 of the 18, and each was named as often without being there as with. The other four
came once each, three of them in the job. That is what chance gives, so no guard was added.

The textbook method's one whole row, of 2 entries, was named again when the job was repeated without it.
Two held-out runs of that method named 3 rows in the job and 1 outside it, which is too few to tell.

## Nearly whole rows

These trials changed the matrix, took the exact PCA's loss, and fed the recoveries made-up messages with
a real job's W and rounding errors. The counts are for one site: 4,180 rows of Gowalla at k = 64, and 777
of CiteULike-a at k = 200. Each cell has the variance missed, the rows over half rebuilt, and the largest
fragment.

| trial | Gowalla | CiteULike-a |
| --- | --- | --- |
| the shield as it was | 1.03%, 186, 59 of 64 | 0.69%, 338, 210 of 233 |
| only the last round's lines, the best case for sending a line once | the same cost, 69, 36 of 37 | the same cost, 344, 90 of 233 |
| all lines four times coarser (its cost in rounds not measured) | 110, 52 of 64 | not run |
| rare entries also go faintly to 8 random rows, as noise that rounds cannot average out | 1.53%, 247, 39 of 58 | 0.92%, 347, 198 of 233 |
| four times that noise | 8.2%, 34, 41 of 64 | 2.5%, 241, 184 of 185 |
| the cheapest 95% of rows, by their true scores, hide all rare entries | 1.35%, 141, 73 of 78 | not run |
| all lone entries hidden, and no others | not run | 6.4%, 225, 111 of 264 |
| all items of one or two rows hidden | not run | 17%, 50, 57 of 147 |

The noise also multiplies the entries by 2.5 to 3.3. Hiding a ninth of each row, rarest first, cost 2.3% on
Gowalla and 5.7% on CiteULike-a. Keeping only a row's largest scores in the lines of its items of one or
two rows would cost, to first order:

| scores kept | 0 | 2 | 4 | 8 | 16 | 32 | 64 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Gowalla | 5.5% | 3.2% | 2.3% | 1.4% | 0.6% | 0.1% | 0 |
| CiteULike-a | 13.7% | 11.6% | 10.4% | 8.7% | 6.6% | 4.2% | 1.8% |

None of these fits within 1.5% on both sets and stops the longest fragments. Hiding an entry costs its
row's squared scores, so the long rows that show best are the dearest to hide. CiteULike-a's longest
fragments do not come from lone items at all, but from the span of sites with fewer rows than their
messages have columns.

Two things did work.

**Cheap rows.** On large data those entries cost almost nothing, yet the shield hid only one in each long row.
A row's cost is bounded by its hidden squares over an eigenvalue, and the moments give a stand-in for
that before any round. So each row decides for itself, with no further pass or message. On generated
60000x30000x30 at k = 64, rows over half rebuilt fell from 85 to 2, and the variance missed rose from 0.013%
to 0.039%. At 100,000 x 100,000 the job kept its 3 rounds and its recall, and took 23.9 bits for 25.1.
The median item's loadings went from 4.6% off to 19%, since the tail's loadings are what leaks.

**Longer short rows.** The estimated cost on Gowalla, and its rows over half rebuilt at five sites:

| `short_row_entries` | uneven sites | six equal sites | over half |
| --- | --- | --- | --- |
| 16 | 1.05% | 1.23% | 902 |
| 24 | 1.15% | 1.36% | 610 |
| 32 | 1.23% | 1.47% | 554 and 645, in two runs |

32 is too near the limit, so the default is 24. Eight equal sites are over it even at 16. Hiding the
items of two rows in rows of up to 16 entries cost 0.25% more, and left the long fragments as they were.

## Ordinary data under the defaults

Generated plays (30,000 x 15,000), baskets (40,000 x 3,000) and ratings (9,000 x 4,000), each at three
sites, the smallest with 3 to 7% of the rows. Without a row norm, only raw play counts were refused.

| data | `unit` | `clip` |
| --- | --- | --- |
| plays | refused | passes at 100; refused at 20 and 1 |
| baskets | refused | refused at 20 |
| ratings | passes | passes at 50; at 80 it clips too few rows |

The refusal for linked rows used to advise only a lower `max_norm`, the wrong way for the plays.

A site of 2,100 rows with 40 new plays a night was refused on 4 nights of 5. On one, 39 rows changed but
only 9 gained an item. One new user of 150 items then outweighed the next three nights' changes.

## Not solved

- Long rows of small data still come out nearly whole. Only refusing such jobs would stop that.
- A scale factor still links the rare items of a row that also has common ones.
- Slightly changed values count as changes.
- A policy cannot limit a job's method, or the number of jobs.

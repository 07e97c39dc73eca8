# Searches for single rows, before and after

## The small messages

`tests/leak/test_single_rows.py` ran on 0.2.0, with that release's own readers of the messages, and on 0.4.0 before its marks and its price of outsized rows changed.
Each job under the first secret ran on three real sites too. All published components and means, and all messages in their taps (3,045 and 2,865), were those that the search was given.

| kind | cases | found on 0.2.0 | on 0.4.0 |
| --- | --- | --- | --- |
| A site of one or three rows, centred or not | 4 | 4, with 10 to 12 of 12 items | 0 |
| A row alone in its items, centred or not, short or long | 3 | 3 | 0 |
| Two jobs around an erasure | 2 | 1: among 30 rows, but not among 1,000 | 0 |
| Twenty cheap jobs | 2 | 1: under tiny allowances, but not as nights | 0 |
| A heavy row in the published components | 3 | 3, at cosines of 0.75 to 0.90 | 0 |
| One large value in the moments | 3 | 3 | 0 |
| A long row's signs | 1 | 1 | 0 |
| A dozen unusual rows in the probes | 3 | 0; they guard against a later mistake | 0 |

## Short rows in the lines

    python -m tests.leak gowalla.npz -k 200 --nights 46 --window 45 --no-processes --secret 1 --redraw 10 18 --draws 4

This ran when 0.4.0 published about a tenth of Gowalla's items.

| source | solo rows over half rebuilt | whole short rows | near misses | of held-out rows |
| --- | --- | --- | --- | --- |
| lines, sketches and model, at an exposure of 9.4 | 0, 0, 0 | 0, 3, 0 | 13, 4, 17 | 2, 0, 1 |
| four redraws at 10 | 0 | 0 to 2 | 9 to 17 | |
| four redraws at 18 | 0 | 0 to 3 | 22 to 27 | |

Near misses were 24 and 38 [before](exposure-budget.md#the-limit). So it is rarer, but not gone: the known test still finds a row's own items among 30 candidates.

**One more attempt.** Each site multiplied an item's line by (c - 1) / c, for its own exact count c. A row's own items then add nothing, and one row still moves a line by at most a cap.

| one secret | as it is | with that |
| --- | --- | --- |
| The known test | fails | passes |
| Near misses in the lines and the model of a first job on Gowalla, k = 200, under `--limit 33` | 20, 24 | 8, 14 |
| Gowalla's recall at k = 64, and outside its most popular tenth | 0.81, 0.36 | 0.64, 0.14 |
| CiteULike-a's true cost and recall | 44%, 0.86 | 50%, 0.73 |

It was not kept. Items of two or three rows still show, and those made the real hits. It also failed four tests of cost and ratings, one with ratings 0.24 off.

## A job that ends while one site lags: not solved

An independent, model-run test of restores cancelled such a job, and restored the faster site. It got one message's exposure back, 0.013, since a site witnesses only what it pays for itself.
Telling the others before each message costs a round trip, and telling them at the job's end misses a site that is lost in mid-job. Charging a pass more for every job that did not commit
would overcharge each one that was refused for its cost. None of these was built.

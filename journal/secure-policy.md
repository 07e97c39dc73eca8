# Masks without noise

## Problem

A site could have noise, which refuses small data, or `open`, which sends its own sums and singular vectors to other sites. Other federated systems offer the middle: exact totals under secure aggregation.
Such a job must meet the open contract, and no site's own sum may leave unmasked.

## Which loop

| option | verdict |
| --- | --- |
| The [private loop](private-loop.md) with its noise turned off | No. It broke the open contract in 62 of 326 jobs, and took three to five times the CPU ([the comparison](loops-without-noise.md)). |
| **The open loop on masked sums, from a random start** | Chosen. It keeps its stopping rule, and broke the contract in none. |

## What had to change

- **No summaries.** Masks need a sum, and a merge of local SVDs is none. A cold job starts from noise, and a night from its parent and noise.
- **No forecasts.** An open site sends only what its earlier messages fail to predict. Under masks, integers wrap around, so a site's large part is free and only the total's size costs bits. The owner takes the total nearest to what it expects.
- **A common grid.** A site's own rounding steps would show its scale. For a residual, the steps follow from the coordinator's decision. For every other sum, the sites first find the largest value and the finest step among them.
  Each marks the rungs of a ladder that it reaches with random numbers, and masks those, so the total shows only whether any site reached a rung.
- **Moments in two steps.** Sums of raw squares cancel in a column of years or timestamps, and a constant column must come out as exactly constant. So counts and totals go first, and then squares about the joint means.
- **Keys.** As in a private job, a site's key follows from a digest of its rows. That costs one read. A job's name would do without it, but a restored site may use a name and a place in its log again.

Options that were not built:

| option | why not |
| --- | --- |
| A fixed wide grid for small sums, which saves their extra crossing | Values reach from 1e-300 to 1e30, and eigenvalues span 2^60. Any fixed width is a guess that fails silently. |
| Masking each limb of a wide integer by itself | The limbs' totals would show the sites' carries. The masks are added with carries instead. |

## Spares of a cold job

The merge tells an open job how flat the spectrum is. A secure one must guess. Six sites, k = 64, as a large job, in one process. Each pair is a cold job and a night with 2% new rows.

| rows | job | rounds | reads | bits per entry |
| --- | --- | --- | --- | --- |
| 120,000 x 40,000, Zipf | open | 3, 2 | 13, 11 | 19, 6.3 |
| | secure, 16 spares | 6, 4 | 16, 13 | 100, 32 |
| | **secure, 40 spares** | 4, 3 | 12, 11 | 120, 18 |
| Gowalla | open | 4, 4 | 15, 15 | 21, 7.2 |
| | secure, 16 spares | 7, 5 | 18, 15 | 129, 33 |
| | **secure, 40 spares** | 6, 4 | 16, 13 | 142, 28 |

## What each further change gains

The same two datasets, with 40 spares.

| change | rounds | bits per entry | verdict |
| --- | --- | --- | --- |
| A night counts as search the eight scouts that an open night takes from the merge | 3 to 2, and 4 to 3 | 18 to 16, and 28 to 27 | Kept |
| A cold start that favours popular items, by their rounding scale | 4 and 6, unchanged | 120 to 116, and 142 to 141 | Left out |
| The same, by its square | 4 unchanged, and 6 to 5 | 120 to 110, and 142 to 136 | Left out: a few percent, and a start that is nearly dependent beside a dominant column |

Not built: a masked value takes about 15 bits, since it has room for its whole column's length. Most need 8.
Sites could send 8 bits and a checksum for each item, and then more only for the items whose checksum fails. By calculation that saves a third of the bytes, for one more round trip in each round.

## Checks

- On new seeds, `python -m tests.algorithm.trials 7001 90 --secure`, with samples of Gowalla and CiteULike-a among its families, had no case outside the contract and none refused.
- `--method textbook` starts from noise too. On near ties it was refused once after its 300 rounds, where an open job ended.
- Two fault campaigns (`python -m tests.campaign --policy secure`, seeds 5901 and 5902) had 93 faults and 32 committed jobs, and gave the bits of their twins. The first reported a job over its byte cap by 0.4%.
  The ledgers showed that the job had kept it, and that the checker had counted 511 KB of loads' notes as the job's.
- [The timings](#the-policies-side-by-side) are from real nodes.

## What failed

The stopping rule asks for more search the more *room* the summaries leave for an unseen direction. The first version took the total variance as that room.
One job of 218 in the sweep, on rows of low rank, was then refused after 60 rounds: its scouts had no variance, took no steps, and so gathered no evidence.
The room is now the variance outside the found directions, which no unseen direction can exceed. That job takes three rounds.

## What the search finds

**Without noise, the search rebuilds rows.** These are the rows of Gowalla that a solo guess
recovers from one cold job at k = 200. It recovers none of the control rows that way.

    python -m tests.leak gowalla.npz -k 200 --no-processes --policy secure

| Policy | Sought | From the messages | Of those, whole | From the published model |
| --- | --- | --- | --- | --- |
| `secure` | The 18,806 rows of the five other sites | 625 | 268 | 127 |
| `open` | The 3,755 rows of one other site | 512 | 363 | 134 |

So masks lower the share of rows that a site can rebuild, from 14% to 3%, and hide which site a row
is at. They do nothing against a reader of the model, whose figures are for all sites' rows.

A wrong guess: mixing five sites' rows would leave the search with few. It rebuilt more than under `open`, 625 against 512, though of five times as many sought.

## What another site can decode

| Kind of message | Content | What another site can decode |
| --- | --- | --- |
| `start` | A digest of the job's settings, a public key, the number of rows, and whether any has an entry | All of it |
| `range` | The size of a sum's largest value and of its finest step, to a factor of 256 | The extremes among the other sites, but not whose they are |
| `fill`, `moments` | Each item's count, sum and squared deviations, and the number of entries | The total |
| `gram`, `variance`, `scatter` | Sums of the products of scores, or of the values of narrow data | The total |
| `masked` | For each item, the sum of the rows' values times their scores | The total |
| `grid`, `total`, `mean`, `idf`, `ritz`, `step`, `mix` | What follows from those totals | All of it |

A site's key follows from its secret, its rows, the job's settings and the parent version, and every
mask follows from all sites' keys. A resumed job therefore sends the same messages, and no mask ever
covers two different values.

## The policies side by side

    python benchmarks/night.py --quick --sites 3 --rows 2e5 --check 16 --policy secure --seed 5901

That is 200,000 x 50,000, or 1e8 entries, at k = 200 and three sites. The policies took turns, with
the seeds 5901 and 5902, on an AMD EPYC that was very busy, so compare CPU seconds and not wall
times. All twelve answers passed. The private figures are of the solver of release 0.10.0.

| job | policy | s | CPU s | rounds | bits per entry | variance missed |
| --- | --- | --- | --- | --- | --- | --- |
| night | `open` | 8.9, 11.2 | 27, 25 | 1 | 6.3, 6.5 | 0.049, 0.052% |
| | `secure` | 14.1, 14.9 | 35, 36 | 4 | 19, 19 | 0.050, 0.042% |
| | `private` | 47.8, 44.2 | 112, 110 | | 12, 12 | 0.97, 1.02% |
| cold | `open` | 30.7, 30.6 | 102, 97 | 3 | 25, 24 | 0.016, 0.024% |
| | `secure` | 79.0, 63.9 | 190, 187 | 7 | 145, 145 | 0.016, 0.017% |
| | `private` | 90.7, 132.7 | 349, 339 | | 76, 76 | 0.95, 0.96% |

A secure job needs less CPU than a private one, but sends the most bytes. A third secure run, with
the seed 5903, passed too: its cold job took 192 CPU seconds, and its night 63. Large secure jobs have since come to send 25 to 43% fewer bytes.

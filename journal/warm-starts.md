# Warm starts

## Problem

With 2% of rows changed, a job should take half the time and a third of the bytes of a cold one, and
still find a new trend. The first warm start took 3 rounds and 15 bits per entry on Gowalla at k = 64,
against 4 and 22 for a cold job.

## Options

One run each in one process, six sites, after 2 rounds. Zipf is 20,000 x 50,000 at k = 200.

| settings | Gowalla: missed, estimate, bits | Zipf: missed, estimate, bits |
| --- | --- | --- |
| k/4 spares, 25% error up, 30% down | 0.034%, 0.134%, 6.2 | 0.014%, 0.138%, 12.2 |
| k/8 spares | 0.034%, 0.128%, 5.1 | 0.016%, 0.141%, 10.2 |
| k/4 spares, 35% up, 40% down | 0.057%, 0.293%, 4.8 | 0.026%, 0.269%, 10.3 |
| **k/8 spares, 35% up, 30% down, first residual 3 times finer** | 0.030%, 0.046%, 5.1 | 0.012%, 0.041%, 10.4 |

The sites' residuals are large and nearly cancel at the parent. Rounded by their own size, they made
round 1 mostly noise, and its small gain looked like slow convergence. That finer first residual is
also why Zipf data cannot reach a third of a cold job's 18 bits. Sending only the changed rows' part
would avoid it, but is a summary of very few rows, so it was not built.

## Finding the trend

We planted trends of 1.05 to 3 times the kth variance on 10 to 3,000 rare items, spread over all sites.
With scouts from noise and two rounds, one of 24 jobs stopped without its trend (0.18% missed, one
component 3.6% off), and seven took more rounds. A third round would have cost the whole gain in time.

The parent's mean is already at every site, and a trend in counts moves it. With one scout started
along that move, all 15 Gowalla trends from 1.05 to 1.6 times were found in two rounds.

## Stopping after one round

With five rows an item, the parent misses 0.03% (Zipf) to 0.13% (equal popularity) of the new answer, and
one round is plenty. But two rounds cost 13 bits there, against 18 to 21 for a cold job.

| attempt | outcome |
| --- | --- |
| Stop on the first gain and residual alone | 3 more of 30 buried inputs stopped falsely, all with room to bury a direction. |
| **The same, only without such room** | None of those. [The stop rule](stop-rule.md) has the counts on new seeds. |
| Guess the spares' gap from the slope above k | Caught nothing, and cost Gowalla a round. |
| Always wait for scouts near eigenvalue k | An unchanged near-tie took as long as a cold job. It now waits only if the job has gained something. |
| **Spares rounded by their own size; coarser summary, start and step** | About 0.8 bits fewer in one round. |
| Rounding sized to the contract (a floor 3.7 times higher) | 1.1 bits fewer, but equal popularity then missed 0.09% with an estimate of 0.06%. |

Twelve one-round nights in a row, at k = 50 and a slightly coarser first residual than today's, stayed at
0.008% missed on Zipf and 0.05% at equal popularity, with the median item 5% and 3% off. They took 35% and
33% of a cold job's bits. Most of those go up: the sites' residuals are large and nearly cancel.

## Keeping the spares

Up to here, a night rebuilt its spares from local SVDs and stepped every component. Now a version keeps its spares in
float16, an eighth more on disk. The version is already copied, hashed, repaired and pinned, so this needed no new
store, and a night's bits still follow from its snapshot, its seed and its parent.

**Stepping only what is needed.** The sites' parts of a residual are large and nearly cancel, so a component costs about
3.3 bits up however little it has to gain. Stepping half of them well is therefore cheaper than stepping all coarsely.
The probes are drawn afresh for each parent, or a chain would keep the components whose residuals they understate.

200,000 x 40,000 at k = 100, with a large job's rules. Bits per entry without the small matrices and moments:

| changed | Zipf: before | after | equal: before | after |
| --- | --- | --- | --- | --- |
| none | 6.9 | 1.3 | 8.3 | 5.6 |
| 2% | 6.1 | 4.2 | 6.3 | 6.9 |

Equal popularity needs every component every night, and pays for more spares and scouts. Its unchanged night steps
two fifths of them, because rounding the parent to bytes adds a residual of 0.015. Two bytes would double the first pass.

**The search.** With the spares known, the local SVDs look deeper, and the room fell from 1.3 to 0.9 on Gowalla. Nights
took two rounds for four, but one planted trend in ten was left out: the merge keeps 8 directions of summaries of 28,
so the room must be taken at the eighth. Keeping 20, or making another local pass, missed about as often.

## Nights of other sizes

200,000 x 40,000 at k = 100, run as a large job at 974fb88. Cells are rounds, bits.

| | cold | no row changed | 0.2% | 2% | 20% |
| --- | --- | --- | --- | --- | --- |
| Zipf | 3, 18.5 | 1, 2.0 | 1, 2.3 | 1, 5.2 | 2, 10.6 |
| equal popularity | 4, 22.9 | 2, 6.4 | 2, 6.9 | 1, 8.0 | 2, 12.0 |

`benchmarks/nights.py` replaces 2% of the rows on each of 100 nights. All met the contract. Rounds and bits are medians, and the
errors are the worst night's in the later run.

| options | at 974fb88: rounds, bits | at fa02e7e | missed | median item's loadings |
| --- | --- | --- | --- | --- |
| `--data gowalla.npz` | 3, 14.0 | 2, 10.0 | 0.011% | 4.3% off |
| `--data citeulike_a_users.npz` | 3, 26.6 | 2, 20.5 | 0.010% | 3.3% off |
| `--rows 4e4 --columns 8e3 -k 32 --large` | 2, 14.8 | 2, 14.8 | 0.032% | 7.6% off |
| the same, with `--popularity equal` | 3, 37.0 | 3, 37.6 | 0.025% | 2.5% off |
| `--rows 1e4 --columns 2e4 --row-length 200 -k 32 --large` | 2, 16.6 | not run | 0.021% | 5.8% off |

## What was not built

A prototype kept the contract for 100 nights at 1.6 to 2 bits before the commit, and a tenth of a pass. It keeps each
site's products with the basis, corrects them from the changed rows, and looks for trends only in recent rows.

| idea | why not |
| --- | --- |
| Keep what each site has told the owners | It would save about 2 bits up. But it differs by site, so it needs its own copied store, erasure, a pinned owner for each strip, and a directive for its loss. |
| Send only the changed rows' part | Without that state, rounding errors pile up from night to night. |
| Sum modulo a small range, with no state | For six sites, 3.6 bits a value on paper, which is no gain. |
| Skip the search unless the moments moved | A trend of 10 rows on 270 items moves each count by about its usual nightly noise. |
| Search only the recent rows | Which rows are recent depends on how they were loaded, and not on the snapshot alone. |
| Search while the components step | The scouts then need a round of their own, which takes back most of the gain. |
| Skip the local SVD and the merge on a quiet night | They are the only test for a trend that leaves the mean alone, and nothing cheaper shows that a night is quiet. They send 0.3 bits at most, of 5 to 7. |

The parent's scores are now measured once for all local passes, not in each. At k = 200 that was most of a pass's dense work.

# The realistic nights run on real nodes

In one process, `benchmarks/realistic_nights.py` passed while [most real nights failed](bug-numpy-in-a-manifest.md). It now starts six sites of three nodes, moves their clocks on by a day each night,
loads each day as a day of the window, erases users by erasures, and reads each version at every site. `--in-process` keeps the old way, which is quicker for work on the solver.

With `--seed 901 --threads 1` and the sites' own secrets, at about commit 944f0d92, all 45 jobs committed and kept their bounds. Each had exactly the expected number of rows.

| sequence | variance missed on the worst night |
| --- | --- |
| `thin` | 0.11% |
| `counts` | 0.16% |
| `crowded` | 0.21% |

## An open bug

A small version, `thin --scale 0.15 --items 1000 --sites 3`, refuses its last nights, after 20 popular items are withdrawn. They miss 0.2% of the variance, but report 2 to 5%. With `--seed 1` all commit.

The whole excess is one trend that the look after a search puts at about twice the weakest component, though exact PCA has no such direction.
A stale mean was the first guess, and is not the cause: the withdrawn items' means are zero on that night. The cause is not known.

`tests/test_realistic_nights.py` runs the twelve jobs before the withdrawal on real nodes. `tests/known/test_withdrawn_items.py` shows the refusals.

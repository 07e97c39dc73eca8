# A fresh search in every private job

**Problem.** A direction that the components do not touch is in no residual. Nights knew such directions only from a stored upper edge, and from rises in a Gram matrix on fixed probes. Both were priced as they stood, so nights missed 1.1% and stated 0.4% among fading tastes, and stated 3 to 13% for trends that did not exist. `unseen_cost` had to allow for a trend just under the spares, and was 1 to 3% on unchanged data.

**Decision.** `algorithm/privacy/search.py` runs after the solver, so most jobs keep their components bit for bit. Four passes of width 8 are the alarm, at 3% of a night's usual exposure each. On a sign it goes on by LOBPCG with less noise and a higher cap. One release without a cap then checks the values that it has found. The least value that its noise lets a pass find goes into `unseen_cost`, which now counts against the limit.

The trials below are nights on `clubs` of `tests/privacy/test_check.py`, where 24 nearly tied tastes sink past a steady one.

| option | result |
| --- | --- |
| Take the products of the components with the found directions from the pass | Failed. The cap weighs each taste's rows differently, so the products were false. Nights that missed 0.03% stated up to 1.5%, and spent 0.45 each on merges. |
| Use those products only to choose mixes with the spares, and measure the mixes without a cap | Chosen. The same nights stated 0.01 to 0.4%. |
| One rule for the cap in all passes | The cap took 7% from the steady taste, which then sank among the ties. After the alarm, the cap's bias now counts a hundred times as much. |
| Stop at convergence, with no margin | The search reached 0.98 of the last component for a direction that topped it, since noise stays in its vector. The best value now gets 4% more, which is twice the noise that it converges at. |
| Delete the stored edge, and tell near ties apart in every night | Failed. That took about 0.03 of exposure a night, twice a night's allowance, and a night without spare exposure missed 11% and stated 1.6%. The edge stays. Every clear search now measures it anew, and it is priced only where a search could not finish. |
| Seed the directions from the job's `seed` | Unsafe, and `test_noise.py` caught it. The noise does not follow that seed, so two jobs sent different sums under the same noise. They now follow the earlier releases. |
| Leave every trend of the look to the search | Not built. A trend on items without lines is invisible to any pass. Only trends in more rows than such items can have are left to it. |

**Cost.** A quiet night makes four more narrow passes, and one more small release. In one process, the median night of 543 small generated jobs went from 1.4 to 2.5 CPU seconds, and the median cold job from 2.9 to 3.7. That was at a width of 12, on a busy machine. Large jobs were not timed.

**Still open.** The night on which a steady taste passes two dozen ties can state 7 to 9% for a true 0.5%. A trend that grows by under twenty long rows a night is in too few rows for any pass: `trials.chain(20144, secret=1)` missed 0.98% and stated 0.16%. After many light users have joined, two nights of six missed 1.0 to 1.1% and stated 0.4 to 0.5%. The old allowance in `unseen_cost` covered much of both, though it refused nothing. The new figure is 0 there.

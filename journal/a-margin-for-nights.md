# Do nights need a margin?

## Problem

In [the rehearsal](rehearsing-a-share.md), three nights of one round were checked at 0.081, 0.097 and 0.10001% missed. They stated 0.088, 0.093 and 0.091%, and the contract allows 0.1%.
Our first guess was that a chain of nights creeps up to the limit, and that [the stop rule](stop-rule.md) needs a margin of a fifth.

## The check was wrong

We ran chains of `benchmarks/night.py`'s rows in one process, as large jobs, with k from 16 to 200 and steep to flat spectra.
In 218 jobs the true miss was 0.44 of the estimate at the median and 0.79 at most, and never over 0.045%. The estimates did settle at 0.06 to 0.08%, as the plan intends.

The rehearsal's check took 16 components, and interpolated their absolute gains. But the first has 17% of the variance, and the second under 2%. So at k = 200 the first one's gain counted about seven times.
That shows most on a night that steps few components, since the first is then no more exact than the rest. These are jobs on 40,000 x 100,000 at k = 200.

| job | its estimate | all components, one step | 16, by absolute gains | 16, by relative gains |
| --- | --- | --- | --- | --- |
| cold | 0.023% | 0.009% | 0.016% | 0.010% |
| night of 2.4 bits | 0.053% | 0.019% | 0.035% | 0.019% |
| night of 2.2 bits | 0.059% | 0.019% | 0.036% | 0.020% |
| night of 10.3 bits | 0.051% | 0.018% | 0.022% | 0.018% |
| night of 3.3 bits | 0.067% | 0.025% | 0.040% | 0.027% |

The rehearsal's nights had 2.7 to 3.6 bits, so they probably missed about 0.05%. That is an inference, as their answers are gone. The check now interpolates relative gains.

## The rule had a gap elsewhere

The estimate has least slack if the gap is near 1. It then rests on the probes, which measure each squared residual to about a quarter. The allowance for that was 1.5/k, as if all components weighed alike.
So we made chains of 8 to 25 nights on dense rows with drifting axes, k from 2 to 64, and a first component of up to 4k times the others. `tests/algorithm/test_nights.py` has one.
None of 3,875 jobs broke the contract. But 48 missed more than they stated, by up to 1.28 times, and one missed 0.095%.

Each component's part p of the miss is now taken at a gap of 1, and **the estimate is at least Σp + 1.5 √Σp²**. These are the same 30 chains, or 600 jobs, with a strong first component and k = 32 or 64.

| rule | true miss over estimate: median, most | worst miss | a night's rounds | its bits |
| --- | --- | --- | --- | --- |
| As it was | 0.63, 1.15 | 0.073% | 1.12 | 40.2 |
| That floor, and the plan goes by it only if it is the higher estimate | 0.52, 1.00 | 0.071% | 1.27 | 40.9 |
| **That floor, and the plan takes each component's larger part** | 0.44, 0.72 | 0.058% | 1.12 | 41.5 |

The plan had ignored a component's variance, and so left the strong one without a step as often as any other.
On 747 recorded jobs, the floor alone lowers the worst ratio from 1.28 to 0.90, and Σp + 1.5 max p to 0.96. We did not try a flat margin of a fifth: it would not cover 1.28, and would tax the jobs whose estimate is already twice their miss.

On `night.py`'s rows no job took another round. Nights at k = 200 sent 8.6 bits as before, within 1%, and the cold job 27.2 for 26.4. Nights at k = 100 sent 7.3 for 7.0.
On 100 new chains of all kinds, or 2,500 jobs, the worst miss was 0.060%. Where the estimate was over 0.03%, the ratio was at most 0.92.

## The sweeps

These ran at 65175a0f, on new seeds, with the two policies taking turns. The last column leaves out the false stop below.

| inputs | policy | cases | jobs checked against the contract | outside it | refused | worst miss, over `loss` |
| --- | --- | --- | --- | --- | --- | --- |
| `tests.algorithm.trials` from 11000000, with both real sets | open | 413 | 553 | 0 | 0 | 0.55 |
| | secure | 412 | 544 | **1** | 0 | 0.45 |
| `tests.algorithm.sweep` from 11000000 | open | 290 | 430 | 0 | 2, both `textbook` | 0.28 |
| | secure | 287 | 432 | 0 | 0 | 0.44 |
| `benchmarks/families.py` from 110000 | open | 100 | 500 | 0 | 0 | 0.39 |
| | secure | 97 | 485 | 0 | 0 | 0.67 |
| `benchmarks/nights.py`, 100 nights | open | 2 | 202 | 0 | 0 | 0.20 |
| | secure | 2 | 202 | 0 | 0 | 0.25 |

    python benchmarks/nights.py -k 32 --large --rows 4e4 --columns 8e3 --seed 1101 --policy secure
    python benchmarks/nights.py -k 32 --large --rows 1e4 --columns 2e4 --row-length 200 --changed 0.005 --seed 1102 --policy secure

**A secure night stopped just before a trend overtook, and missed 2.4%** (trial 11000655, k = 1). The earlier rule does the same. A spare was at 0.80 of the component, on its way to 1.02, and the probes showed about half of its squared residual.
With little room, the rule trusts a spare's reach by the gap, because the summaries would have seen a strong direction. A secure job has no summaries.
Allowing every spare 2.5 times its square made open jobs more cautious too, and failed a test of near-ties. Giving only secure jobs the longer reach of 1.2 residuals cures the case, and passed 299 new secure cases. We kept that.

**Sweep case 11000098 is reported as wrong, but keeps the contract.** Its rows have rank 4, and k is 8. A component that states no variance has 2e-12 of the first one's, where the sweep allows 1e-12 and the job's last check 2e-11. We left it.

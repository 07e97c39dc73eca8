# Checking the answers of real nights

**The problem.** The nightly job was tuned on ones with 2% of the rows replaced. A real night has a window, `log1p` counts and half of its rows changed,
and no answer of such a night had been checked. `report/exact.py` cannot do it at 2e9 entries: it holds the rows in float64 in both orders, and runs Lanczos
to convergence in blocks of 8.

## Options

| option | outcome |
| --- | --- |
| Compare with a cold, open job, as `benchmarks/lasting.py` did | It shares the solver's faults, and trusts the stated variances. Deleted. |
| Exact residuals and variances alone | They cannot see a missing direction. With one of the true components left out, all residuals were 2e-7. |
| Krylov steps from the components, then from random directions in the same basis | The first steps take in part of a missing direction, and the later ones, which must stay orthogonal to that, complete it slowly. It found 0.193% of a miss of 0.199%. With 16 of 32 components sampled, it reported 15.5% for 8.4%. |
| **A search outside the components first, then Krylov steps from both** | Chosen. Both of those cases come within 2% of the true miss. |

The sample's gains were first scaled up by k over its size. That gave 1.6 times the true miss, since the first component is always sampled and is far stronger than the rest.
They are now interpolated between the sampled components.

## How close it comes

These are the missed shares of the variance at k = 200. The steps are those from the components, and those of the search.

| answer | exact PCA | 2 and 10 steps, the default | 1 and 8, as in `--quick` | 16 components |
| --- | --- | --- | --- | --- |
| An open job on 40,000 x 20,000 | 0.0027% | 0.0026% | 0.0024% | 0.0032% |
| Exact components of those rows, without the one at 1.12 times eigenvalue k + 1 | 0.0311% | 0.0311% | 0.0311% | 0.0312% |
| A private job on 150,000 x 10,000 | 0.719% | 0.714% | 0.666% | 0.915% |

All three checks found the second answer's angle of 90 degrees. Repeat a run with the default steps and all components if its miss is within a third of the limit.
The check has not been compared with exact PCA on a flat spectrum.

## Its cost

Rows are held by item, in tiles of 2,048 users, so that their scores on 32 directions stay in a core's cache. At 2e9 entries, on a busy AMD EPYC with AVX-512,
making the rows took 84 CPU seconds, and both products with 32 directions took 19, in 9.1 GB. The default check has 34 such panels, which gives about 720 CPU seconds
before its dense algebra. That total is modelled.

## The quick size

The first guess was 1e8 entries. Its private profile had `Lines._excess` among the top entries, which runs only up to 2^27 entries, so it would have misled the tuning.
The quick form has 1.5e8.

## The peer

Subspace iteration on PyTorch's sparse tensors was too weak a peer: 0.4.0 ran at 0.33 to 0.43 times the speed of a prototype of block Lanczos on `embedding_bag`, on 32 cores.
`benchmarks/pooled_peer.py` took turns with that prototype five times, on two threads of a busy machine. Both needed the same steps.

| rows | k | steps | prototype, median CPU s | ours |
| --- | --- | --- | --- | --- |
| 200,000 x 100,000, 100 entries a row | 64 | 8 of 32 directions | 3.54 (3.44 to 3.89) | 3.65 (2.79 to 3.99) |
| 20,000 x 50,000 at 1% fill | 200 | 14 of 64 | 4.24 (3.90 to 4.88) | 4.27 (4.01 to 4.67) |

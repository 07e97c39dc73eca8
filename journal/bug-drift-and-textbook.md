# Shuffled items passed the gate, and `textbook` missed a direction

**Found by** an independent, model-run test of answers against exact PCA.

**Drift.** A night with all columns shuffled had a drift of 0.00 at k = 1 and 0.40 at k = 4, for a true 0.96. A version counted as having its last variance everywhere outside its span.
An open job now measures its rows along the parent's components in its last check. A warm private job has that in its first Gram matrix. A cold private job may send no more,
so it goes by its Ritz vectors, and takes what lies outside them for as strong as the last. Taking all outside the components for lost gave 0.66 for a swap of near-ties, whose true drift was 0.02. A drift that is no number holds a version back. It costs an open job one product in bytes.

**Textbook.** At k = 100 it committed a variance 5.2% low. The residual that it allowed component k grew with k, as the limit on the total does, but the limit of 2% on one variance does not.
It now stops growing at k = 20. That job takes 131 rounds for 35.

**Tests.** `tests/algorithm/test_last_check.py`.

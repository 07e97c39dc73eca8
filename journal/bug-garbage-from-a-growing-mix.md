# Open jobs committed garbage

**Found by** an independent, model-run test of answers against exact PCA.

**How it showed.** On purchases at their prices, a job with all defaults missed 93% of the variance and reported 0.07%. `--rounds 30` ruined a converged answer.
Beside money columns, most variances were published as 0. Beside a huge row, residuals were understated 100 times, and narrow jobs reported 0.

**Cause.** Each new block had only to be a little independent of the span so far. A block that leaned on an earlier near-dependence multiplied it, so the orthonormal mix
grew about 30 times a round, until float32's errors in the scores passed for variance. A restart mixed the old scores, and so kept and grew those errors.
The rule against false faint values then threw away true ones, and the stop rule read zeros as a low rank. Nothing looked at the published components.

**Fix.**
- `ritz.orthonormal` bounds a new vector's whole mix, at 32 times its length.
- A restart makes its scores from its strips, and its Gram matrices from those.
- Beyond a range of 1e7 the scores are float64, and the last of a fixed number of rounds is measured in float64.
- A zero variance needs a basis with directions to spare, and a total that is used up.
- `verify.py` checks every result. Under `open` it measures the published variances and residuals.
- A parent that is not orthonormal, or not finite, is not started from.

**Failed attempts.** With float32 scores no threshold for faint values worked: at 1e-12 of the largest it lost true ones beside money, and at 3e-14 it kept false ones past a low rank.
Asking for all but 1e-5 of the total before a zero took low-rank nights from 1 round to 16.

**Cost.** One product with k float columns and one crossing of 140 k bytes between each pair of sites; with a parent, one more product in bytes. A restart costs a product and a whole Gram matrix.
120 hard inputs took as many rounds as before, within 1%. Of 320 inputs built to be extreme, 3 with a range of 1e9 and 12 fixed rounds are refused by the check.

**Tests.** `tests/algorithm/test_last_check.py`, and `python -m tests.algorithm.sweep open 0 1000`.

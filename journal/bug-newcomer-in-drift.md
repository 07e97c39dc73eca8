# Drift missed a newcomer that just tops a flat spectrum

**Found by** the project's own records.

**How it showed.** A direction went from nothing to the strongest, and `drift` was 0.08, so `--max-drift 0.5` let the version through.

**Cause.** A version kept nothing of the variance outside its span, which counted as its last component's. A newcomer looked like a swap of near-ties.

**Fix.** An open job's last check scores the rows on 32 random directions anyway. Those are now the same in every job, and a version keeps their covariance and their products with
its components. The difference of two versions' sketches, along a new component, is how far its variance has risen. Four deviations of what other changes add are taken off.

**Cost.** 2 KB more for each pair of sites, and 4 KB + 128 k bytes in a manifest. Versions whose strips differ in width, as after a large growth of the catalogue, have no sketches to compare.

## Under `private`

There the sketch would show each long row along fixed directions every night, and noise that hides those hides a newcomer too. So the rise is bounded instead.
A version keeps its spares' variances, which all sites know already. The next job works out `most_drift`: the drift if the parent's rows had nothing outside its
components and spares. A swap with a spare is thereby measured. If the bound is over 0.2 above what can be seen, `drift` is null, and the limit applies to the bound.
The same goes for open versions whose sketches cannot be compared.

The spares' variances are noised, and are of the bounded rows, so they only decide whether there is a figure, and never make one.

**Cost.** With `--max-drift`, a swap on a plateau that is wider than the spares is held back. The product with the parent is wider by the spares.

**Tests.** `test_drift_tells_a_newcomer_that_just_tops_a_flat_spectrum_from_a_swap`, `test_a_private_newcomer_that_just_tops_a_flat_spectrum_is_held_back_but_no_swap`.

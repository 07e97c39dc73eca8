# Drift missed a newcomer that just tops a flat spectrum

**Found by** the project's own records.

**How it showed.** A direction went from nothing to the strongest, and `drift` was 0.08, so `--max-drift 0.5` let the version through.

**Cause.** A version kept nothing of the variance outside its span, which counted as its last component's. A newcomer looked like a swap of near-ties.

**Fix.** An open job's last check scores the rows on 32 random directions anyway. Those are now the same in every job, and a version keeps their covariance and their products with
its components. The difference of two versions' sketches, along a new component, is how far its variance has risen. Four deviations of what other changes add are taken off.

**Cost.** 2 KB more for each pair of sites, and 4 KB + 128 k bytes in a manifest. Versions whose strips differ in width, as after a large growth of the catalogue, are compared as before.

**Still open under `private`.** There the sketch would show each long row along fixed directions every night, and noise that hides those hides a newcomer too.

**Test.** `test_drift_tells_a_newcomer_that_just_tops_a_flat_spectrum_from_a_swap`.

# An earlier release's sums of fractions could not be compared

**Found by** the fixes for [sums](bug-sums-depended-on-their-order.md) and [swaps](bug-swapped-correction-of-an-old-load.md), which left it open.

**How it showed.** A batch that 0.8.0 had saved was refused when it came again in another order. In a load from before
0.8.0 that summed fractions, a correction that swapped users and items was ignored.

**Cause.** The site compared only digests, and the old one depended on the order of a sum.

**Fix.** The site still has the rows. If the digests differ and the batch sums fractions, it reads the records with the
receipt's stamp and compares their values. A load that can be corrected keeps its rows apart, so a swap shows whenever a
correction could follow.

**Test.** `tests/inputs/test_repeats.py`.

**Cost.** Such a retry reads its range of the dataset once. When compaction has replaced the batch's rows or summed them
with others, only the digest is left. The batch is then still refused, with this cause named. Trying every order would
take time exponential in the number of sums. Nor can another order repair a lost file. `tests/known/test_loads.py` has the first case.

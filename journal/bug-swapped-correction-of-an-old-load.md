# A correction of a load from before 0.8.0 was taken for a rerun

**Found by** an independent test of the connectors.

**How it showed.** The correction only swapped users and items, and changed nothing.

**Cause.** Such a load has only the old fingerprint, which a swap may leave as it is.

**Fix.** The loader sends its batches, and the site compares them with the digests in the receipts. If one differs,
these are other lines.

**Test.** `tests/inputs/test_repeats.py`.

**Cost.** A rerun of such a load uploads it again. A batch that sums fractions proves nothing, since [its digest
depended on their order](bug-sums-depended-on-their-order.md). Nor can a load be compared whose receipts are forgotten,
or that 0.4.0 saved in several batches. Those are still taken for reruns.

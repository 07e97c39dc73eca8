# The same fractions in another order were another batch

**Found by** an independent review of the fixes in 0.8.0.

**How it showed.** A retry with five amounts of one item in another order was refused, and could not repair a lost file.

**Cause.** A sum is stored exactly, as several floats, and their choice depended on the order of addition.

**Fix.** Each term is now the float nearest to what the larger ones leave, which depends only on the sum. Sorting the
values would not do, since the fast path for exact sums depends on the order too. A retry is also compared in the old
form.

**Test.** `tests/inputs/test_repeats.py`.

**Cost.** One more pass over rows with such sums. No value that a job reads changes. A batch that 0.8.0 or earlier
stored must still be repeated in its own order, since only its digest is known.

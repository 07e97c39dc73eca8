# A private night gave rare items too low an IDF

**Found by** an independent, model-run test of answers against exact PCA.

**How it showed.** With `--idf`, a night's weights for items of 10 to 30 rows were 10 to 17% low.

**Cause.** No count was taken to be under the noise, and a night's is 14 times a first job's.

**Fix.** A night's counts rest on those that its parent's IDF stands for, as its mean does on the parent's. The error is now under 4%.

Items that the parent lacked started from a count of 0, so those of 60 rows were weighted 37% too high for many nights. They now start from their mean count tonight, if that
is three deviations above 0. A few new items, or unlike ones, still take many nights, as each one's count is mostly noise.

**Cost.** A band's owner reads the parent's blocks once more, inside its site.

**Tests.** `test_a_night_gives_rare_items_their_idf`, `test_a_night_gives_new_items_their_idf`.

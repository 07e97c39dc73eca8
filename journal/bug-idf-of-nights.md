# A private night gave rare items too low an IDF

**Found by** an independent, model-run test of answers against exact PCA.

**How it showed.** With `--idf`, a night's weights for items of 10 to 30 rows were 10 to 17% low.

**Cause.** No count was taken to be under the noise, and a night's is 14 times a first job's.

**Fix.** A night's counts rest on those that its parent's IDF stands for, as its mean does on the parent's. The error is now under 4%.

**Cost.** A band's owner reads the parent's blocks once more, inside its site.

**Test.** `test_a_night_gives_rare_items_their_idf`.

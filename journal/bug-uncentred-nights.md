# A night's `total_variance` was a thousand times off

**Found by** the project's sweep against exact PCA, in 2 of 188 private jobs. Both had 3,000 rows with a column of years. One reported 4,550 for a true 3.8. Such a night costs nearly 100%, so only a model that accepts any cost committed it.

**Cause.** A column is centred in the stored entries if its mean dwarfs its spread. A night's noise on that spread sometimes hid this. The rows' lengths then held the year, and the noise on their sum of squares covers one whole row.

**Fix.** For a column that most rows surely have, four deviations of the noise are taken off the spread before it is judged. That uses only the noised moments.

**Cost.** Some private jobs centre a few more columns, which are at least half full.

**Test.** `test_nights_beside_a_column_of_years_keep_their_total_variance`.

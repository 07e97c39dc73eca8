# `mean_noise` allowed for rows that were not there

**Found by** an independent, model-run review of the private figures.

**How it showed.** On rows of ones, a cold job's `mean_noise` was 8 to 200 times that of release 0.7.0, though its means were as good.

**Cause.** What the cap on values takes from an item's sum was read from the survey's histogram. That has little budget, and the figure had the noise of every bin over the cap.

**Fix.** The final check releases that loss as one sum. Its noise now counts in quadrature, and its value once it tops one deviation. Times the number of rows, the figure fell from 397 to between 29 and 53 in cold jobs beside heavy users, and from 1,400 to between 190 and 340 in their nights. On plain rows of ones, the worst mean of a cold job is off by one to two times the figure.

**Cost.** One more small release, of at most 4% of the usual exposure and a mu squared of 8. A job without any exposure left states the old figure, and so does one beside a column such as incomes.

**Tests.** `tests/privacy/test_outsized_rows.py` limits the figure, and `test_capped_means.py` checks that it still covers hidden rows.

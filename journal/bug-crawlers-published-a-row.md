# Crawlers got one user's row published as a component

**Found by** an independent, model-run test of what crosses the border.

**How it showed.** Among 30,000 users of about 12 items were 900 crawlers of 14,000 items, and 40 fans of one item. With all defaults, a component was one heavy user's row, at a cosine of up to 0.96. The job stated an epsilon of about 9,500.

**Cause.** A job took its breadth from the broadest 1% of the rows, with no limit, and divided the noise of every small sum by its root. The Gram matrix of Rayleigh-Ritz got a mu squared of over 1,000, so one row at the bound stood far out of its noise.

**Fix.** `Outlet.release`, through which every sum is paid, applies [fixed ceilings](../docs/privacy.md#ceilings) to each release's breadth and to each small sum's mu squared. Beyond 256, the breadth is at most eight times the median row's. In the same case, the best component's cosine is now no higher than with the row left out, where it was 0.53 to 0.73.

Noisier counts would let more items of one row pass the rules for rare items, so those rules' limits rise with the noise that the ceiling adds.

## The ceilings that were tried

One breadth of 150 for everything would prove a total epsilon under 1,000 at the default limit. It refuses rows of thousands of entries. Each cell has one cold job's stated cost and epsilon.

| rows | no ceiling | always 150 | 256, or the median row's |
| --- | --- | --- | --- |
| 50,000 x 20,000, 2,000 entries, equal popularity, k = 8 | 0.36%, 6,430 | 4.3%, 473 | 0.46%, 4,646 |
| 100,000 x 50,000, 1,000 entries, Zipf, k = 8 | 0.06%, 11,544 | 0.40%, 449 | 0.16%, 2,728 |

The median row's breadth, and at least 128, would prove that total for short rows. It failed twice.

- On the counts, it kept items of 50 to 100 rows published after they had left, on Zipf rows of 30 entries. Four tests of departures failed.
- On the passes, it raised the true miss of such rows from 0.054% to 0.076%, over 16 cold jobs.

The table's last ceiling more than doubled the cold job's miss in the `crowded` sequence, whose rows have 200 entries, and its trend's night was refused. With eight times the median, all three realistic sequences commit every night, and miss at most 0.12%, 0.18% and 0.21%.

**Cost.** Rows far broader than the median count for less. The crawlers' own job now costs about 1%, and was refused in 3 draws of 6.

**Still open.** The total over all jobs can exceed 1,000, and so can one job on rows of hundreds of entries. `tests/known/test_epsilon.py` shows it. Only a site's `epsilon` limits the total more closely.

**Test.** `tests/privacy/test_release_limits.py`.

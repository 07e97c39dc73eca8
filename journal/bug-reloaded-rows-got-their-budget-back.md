# Rows that were loaded again under a later day got their budget back

**Found by** a review of promises that had been weakened. Release 0.4.0 kept this one, and [one ledger](one-ledger.md) gave it up. **It is still open.**

**How it shows.** An operator who loads the whole export under each new day shows the same rows to every job. The window frees each job's exposure all the same. Only the total epsilon counts it.

**Cause.** The ledger knows rows only by their days.

**Attempt.** Commit 8d3f1384 logged a SimHash of up to 1,024 rows before each job. If about a quarter of them were the same as in a job that had left the window, that job's payments counted again. On real nodes, a site that reloaded its rows then had 6.16 spent, and one with new rows 1.88.

An independent, model-run test showed that this was worse than the bug, so we undid it.

- **It leaked.** The comparison had no noise, and decided an allowance that every site sees. At a site of ten rows, one row's items turned 3.0 into 1.78, even under `epsilon`.
- **It refused ordinary nights.** With new lines only, and 35% of the users on one favourite item, the fifth night of a one-day window was refused.
- **It missed long rows.** The sample shrank as the window filled, so an identical export was still refunded.

Anything that is computed from rows and changes an allowance is a release. Another attempt must add noise to the comparison and pay for it, or let the operator declare that a load repeats earlier rows.

**Test.** `tests/known/test_ledger.py`.

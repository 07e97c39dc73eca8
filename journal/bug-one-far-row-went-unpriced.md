# One far row went unpriced, and nights forgot several

**Found by** independent, model-run tests of the private figures.

**How it showed.** Beside a column of years, every job stated an `unseen_cost` of 99%, and a cold job with one value of 500 lacked its first component. With four such rows the cold job was refused. Once its cost was accepted, its nights committed by default, missing 62% and stating 0.02%.

**Cause.** The check's sum shows three far rows in a cold job, and about ten in a night.

**Fix.** A cold job counts the far rows again and again, until the odds between none and one pass 1,000 to 1 either way. It then drops them from `unseen_cost` and `mean_noise`, or prices them. A night does the same if its parent's cost was over a point higher than its own. If it cannot afford to, it keeps the parent's cost.

**Cost.** About 0.5 of exposure in a cold job with a centred column. The count shows whether any row lies far out, and is paid for like every release.

**Still open.** Other nights cannot see a few new far rows, and still say so in `unseen_cost`. Telling one row from none takes a mu squared of about 25, which is several whole nights'. Only clipping each row's distance from the mean can close that, and it changes which rows the model is the PCA of.

**Tests.** `tests/privacy/test_check.py`, and `tests/known/test_understated_costs.py` for the rest.

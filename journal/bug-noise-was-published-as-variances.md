# A hopeless job published noise as its variances

**Found by** two tests of the suite, once a new arithmetic version redrew their noise. Release 0.8.0 shows it too, with one secret of seven.

**How it showed.** On 3,000 rows of prices over 30,000 items, with a cost of 100% accepted, variances were hundreds to millions of times too high.

**Cause.** A few lines of pure noise passed for resolved items. The noise on their components' variances was 400 times the truth, and a variance is never stated as under half of its noise.

**Fix.** If a cold job's cost is over 0.95, and that noise is over 20 times the value that the passes found, no item is resolved. Other draws of the same job already ended that way.

**Tried.** Stating the passes' own values left errors of 24 times and more.

**Still open.** With 3 secrets of 10, that job still publishes variances that are 20 to 300 times off, with a null error.

**Tests.** `tests/privacy/test_check.py`, and `tests/known/test_variances.py` for the rest.

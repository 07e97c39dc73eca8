# Noise in a site's number of rows passed for a change

**Found by** the project's own records. **It is still open.**

**How it shows.** Under an `epsilon`, `--max-row-change` holds back good versions of a small site whose number of rows has not changed.

**Cause.** Such a site adds noise to its number of rows, and `versions/gate.py` compares two of those numbers as if they were exact.

**No fix has been tried.** The gate sees only two manifests, and they lack the deviation of that noise. It follows from the job's allowance, so a manifest could state it at no cost in privacy.
But a gate that allows for the noise also passes true changes of that size, which the limit promises to hold back. Today it errs both ways, by the noise alone.

**Test.** `tests/known/test_row_changes.py`.

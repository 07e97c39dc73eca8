# One negative value stopped every run of `score`

**Found by** an independent test of the clients.

**How it showed.** Under `log1p`, one value of -1 ended each `score --current` with exit code 2, so the old folder kept an erased user. A lookup of 1,000 keys failed as a whole.

**Cause.** The weighting checked a whole part of rows at once.

**Fix.** Nodes score such a row without its negative entries. The job is still refused, and names the user.
Leaving the user out was rejected, since a run lists each key. Null scores would not decode in released clients.

**Test.** `tests/scores/test_odd_rows.py`.

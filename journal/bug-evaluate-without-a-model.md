# `fit --evaluate` named a winner though no model was fitted

**Found by** an independent test of the clients.

**How it showed.** It exited with 0 and said "the best is popularity, which no model beat", when every trial had been refused.

**Cause.** Popularity was the starting point of the comparison.

**Fix.** It exits with 3, and gives the first refusal.

**Test.** `tests/test_fit_trials.py`.

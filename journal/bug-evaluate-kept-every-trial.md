# `fit --evaluate` kept the rows of every trial

**Found by** an independent test of serving.

**How it showed.** The peak memory grew by a copy of the rows with each of the six or seven trials.

**Cause.** A fit freezes the collector's objects before it forks its workers. The last trial's sites were garbage with cycles by then, and were frozen for good.

**Fix.** It collects first.

**Test.** `test_a_trial_does_not_keep_the_garbage_of_the_last_one` in `tests/test_fit_trials.py`.

# One fast clock excused lost days

**Found by** an independent test of restores.

**How it showed.** With one node down and another 30 days ahead, a site with a window resumed as reloaded without today's load.

**Cause.** Days that have left the window are not asked for, and today was the latest that the clocks allowed.

**Fix.** It is the earliest, as it is for the loads that would repeat them.

**Test.** `test_a_fast_clock_excuses_no_day` in `tests/jobs/test_proofs.py`.

# A late Monday replaced the end of its own week

**Found by** an independent, model-run comparison of nightly schedules with a simple model. Release 0.9.0 has it too. It is open.

**How it showed.** After `w02-wed`, `w02-sat` and `w02-sun`, a late `w02-mon --full` loaded and dropped the newer rows. A late `w02-tue` is refused.

**Cause.** A name is compared only with the last night that replaced rows. `w02-mon` rightly follows `w02-sun` where weeks begin on Sunday. Only the earlier `w02-sat` shows that these do not.

**What was considered.** Comparing a night with all others of its week would refuse `w02-tue` after `w02-sun` and `w02-mon`, which is in order. A fix must learn on which day a dataset's weeks begin. It was not tried.

**Test.** `test_a_late_monday_does_not_replace_the_end_of_its_own_week` in `tests/known/test_loads.py` is expected to fail.

# A refusal for the deadline did not name the late site

**Found by** a full test run, in which `test_a_missing_seal_is_named_and_the_refusals_remedy_works` in `tests/page` failed.

**How it showed.** A job that waited for a seal was refused as "unfinished", without the site, the cause or the remedy.

**Cause.** Every site ends an overdue job by itself, two seconds after the home, which knows the cause. Those seconds counted from the deadline.
When the steady clock had leapt past both, as on a suspended machine, the timer that woke first decided. One polls every 5 s and the other every 0.25 s, so the wrong one should win about once in 40.

**Fix.** The two seconds count from when the site notices the deadline. A site that is cut off and wakes late therefore ends the job two seconds later.
A first form began those seconds anew at each retry of the work. An independent test on real nodes showed that a cut-off site whose work kept failing then never ended the job. The time is now kept across retries.

**Test.** `test_a_home_that_wakes_long_after_the_deadline_still_names_the_cause` in `tests/jobs/test_holdups.py` fails without the fix, with the same message. The test after it fails with the first form. The page's test, which runs real nodes, is unchanged.

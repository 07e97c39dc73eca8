# A witness's second answer put erasures in the wrong order

**Found by** an independent test of upgrades.

**How it showed.** A site was restored under 0.7.0, and upgraded before it resumed. An exact replay then left out a readmitted user's rows, or the site demanded an old readmission after a newer erasure.

**Cause.** 0.7.0 had recorded only the missing notes. The next answer had all of them, and the older ones were appended behind the newer. A witness that is restored between two answers does the same without any upgrade.

**Fix.** A later answer is woven into the earlier one in its own order, as the witnesses do with what they are told. The log entries of 0.8.0 are applied as before.

**Cost.** None.

**Test.** `test_a_witness_s_second_answer_may_add_older_steps` in `tests/jobs/test_erasure_order.py`.

# The byte estimate gave away an exact figure of a private site's rows

**Found by** an independent, model-run test of what crosses the border.

**How it showed.** Under `epsilon = 1`, a submitter at another site asked for a job with a tiny byte cap, before and after the home erased one of 3,000 users. Each refusal stated the estimate to the byte. With the rows known, the two figures narrowed the erased user to between 2 and 8, and the ledger still said epsilon 0.

**Cause.** The estimate used how many of the home's rows have each item. That sample had no noise and was never paid for. It stayed at the site, but the estimate went to the submitter, and to every site in the job's definition.

**Fix.** A private site reads no row for the estimate. It assumes Zipf's law, and otherwise uses only the rounded sizes that planning already shares. Rounding the estimate would have left a row able to move it across a step, and a noisy sample would have spent budget on a plan.

**Cost.** A private model's first estimate no longer knows how many items are unused or too rare to cross. It is within 30% for small jobs on Zipf and on equal popularity. It can be several times off for a large job, whose passes send only the common items. Later estimates go by the last job, as before.

**Test.** `tests/jobs/test_estimate.py::test_a_private_site_s_estimate_does_not_depend_on_which_items_its_rows_have`.

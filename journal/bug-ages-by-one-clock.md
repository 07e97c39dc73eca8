# One node's clock falsified the ages in its status and metrics

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** At a node whose clock was 20 hours behind, `backup_age_seconds` and `model_age_seconds` were -72,000. Its status also blamed the other nodes' clocks.

**Cause.** The status took the present time from the answering node's wall clock.

**Fix.** It takes the site's time, as that node last read it.

**Test.** `tests/node/test_ages.py`.

**Cost.** The warning about a clock now names the site's time, and not the answering node.

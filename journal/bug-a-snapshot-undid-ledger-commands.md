# A snapshot from before a wipe undid commands on the privacy ledger

**Found by** an independent test of the operator's tools.

**How it showed.** A site was wiped and resumed, and its admin ran `exposure share`. A restore from an older snapshot then took what it had spent from 3.2 to 0.

**Cause.** A site ignores the statements of a history that began after its own, since a wiped site that takes itself for new would disclaim its jobs. It also ignored one that had resumed.

**Fix.** A history whose wipe is settled counts as the site's own past.

**Test.** `test_a_later_history_that_has_resumed_speaks_for_the_site_s_ledger` in `tests/jobs/test_history.py`.

# `job plan` failed on a dataset without items

**Found by** an independent test of the clients and connectors.

**How it showed.** At an open site, it exited with 1 and a `ZeroDivisionError`.

**Cause.** The estimate spread the entries evenly over 0 columns.

**Fix.** It takes at least one, as it did at a private site.

**Test.** `tests/jobs/test_offers.py`.

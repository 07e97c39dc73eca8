# A running client kept the addresses of removed nodes

**Found by** an independent test of the clients, and another of the operator's tools.

**How it showed.** After a site's machines had been replaced one at a time, a running reader got `Unavailable` for good.

**Cause.** A client reread its profile's keys when no node answered, but not its addresses.

**Fix.** It takes up both.

**Test.** `tests/scores/test_odd_rows.py`.

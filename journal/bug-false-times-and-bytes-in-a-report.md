# A report showed negative bytes, and an outage as bandwidth

**Found by** an independent test of the report in a browser.

**How it showed.** After a cut link had healed, one phase had sent "-145 bytes", and the whole outage stood under "link bytes". That told the operator to buy a faster link.

**Causes.** The meter pays before it sends, and refunds what never left. The timeline gave each change of the meter to the newest phase, so a refund could land in a phase that had not paid. Separately, the trace called all the time between a message being ready and its arrival "link bytes".

**Fix.** A refund is taken from the newest phases that have bytes. Each link remembers when it last had no working connection, and the trace calls that time "no link".

A connection's age alone would not do: a one-second outage near the end of another site's long computation would then claim all of it.

**Tests.** `tests/engine/test_trace.py`, and `test_a_report_shows_an_outage_as_time_without_a_link` in `tests/page/test_waits.py`, which cuts real nodes.

**Cost.** None in time or bytes. Only the last outage within one wait is told apart, and only on the link that the awaited message took. A site that waits for a second one, which an outage delays, still shows "other site".

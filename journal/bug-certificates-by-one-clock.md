# One node's clock stopped every job, or refused valid clients

**Found by** an independent, model-run test of the core, which stepped a node's real clock. The simulator's skew does not reach TLS.

| how it showed | cause | fix |
| --- | --- | --- |
| A gateway two days behind stayed leader, but could open no connection to another site. Jobs were refused at their deadlines. | By its clock, their certificates were not yet valid. | A leader whose clock is 23 hours off its site's time hands over, once its own certificate or another site's fails by that clock. At first it did so in any case, which moved leaders that worked well. |
| At a node 400 days ahead, connected clients got `Forbidden`, and tried no other node. | By its clock, their certificates had expired. | Such a node answers 503 in place of that refusal. |

**Cost.** One change of leader.

**Tests.** The last two of `tests/sitelog/test_site_time.py`, and `tests/border/test_wrong_clock.py`.

# A leader that had lost its route stopped all jobs

**Found by** an independent, model-run test of the core, in which `connect` failed for one real node.

**How it showed.** Only the leader's machine could not reach the other sites. It stayed the leader, `status` called the whole site cut off, and jobs were refused at their deadlines.

**Cause.** Only the leader dials, and it gave up the lead for its disk, its clock or its speed, but not for its route.

**Fix.** `border/uplink.py` begins once a site has been wanted for 4 s, and neither a direct nor a relayed connection works. If the leader cannot even open a connection there, it asks the other keepers
to try. It passes the lead to one that reaches all the sites that it does, and one more. That order has no cycle, so the lead cannot go round. A lost route also keeps other sites from reaching the
leader, which may then have nothing to call for. So a follower that sends a site on to the leader tells it so, and the leader tries its route if that site does not come.

| Option | Why not |
| --- | --- |
| Hand over whenever no site answers | A site that is really cut off, or whose only peer is down, would change its leader for ever. |
| The same, once for each keeper | Every outage of a link would cost several elections, and the last keeper might be the one without a route. |
| Every node tries its routes all the time | Idle sites would no longer be silent. |

**Cost.** During an outage, while a site is wanted, each keeper tries a connection to that site's nodes every 4 to 30 s. These carry no bytes.

**What it does not mend.** The leader stays if it can dial out and only its incoming connections are blocked, or if only a node that is no keeper has a route.

**Tests.** `tests/border/test_uplink.py`.

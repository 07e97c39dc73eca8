# A stopped node counted as live again

**Found by** a CI run on a busy machine.

**How it showed.** In `rows/test_zones.py`, every node had agreed that a zone was down. A moment later, one file with a copy in that zone counted as safe, and the leader planned a repair that no node could take.

**Cause.** The leader counts a node as live if it was heard within twice the leader's patience. That patience grows from 1.5 s to 3 s when the leader's own process is delayed. A node that had been silent for 3 to 6 s was then live again, without having sent anything. Status overstated the copies for those seconds, and work could be sent to the dead node.

**Fix.** The leader forgets when it last heard a node as soon as it counts it as down. Only a new answer brings the node back. It costs nothing.

**Test.** `test_a_node_that_is_down_stays_down_when_the_leader_grows_more_patient` in `tests/sitelog/test_rules.py`.

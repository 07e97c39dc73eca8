# A reader could open a deleted model at a node that was cut off

**Found by** independent, model-run tests of [a stale node's answers](bug-answers-from-a-stale-node.md).

**How it showed.** After `model delete`, opening a version by its number still worked whenever the client happened to ask the cut-off node first, although the other nodes were in its reach.

**Cause.** A node serves a version that it knows without asking the keepers, and the client took the first answer.

**Fix.** The client now opens a numbered version as it renews a lease, which only a node that reaches the keepers answers. If none does within 2 s, it takes any node's word. Nodes need no change.

**Cost.** Opening by number takes a round trip to the keepers, as opening the latest does. Without most keepers, it takes 2 s longer.

**Left.** A reader that reaches only the cut-off node still gets the version. That node and that reader see the same as they would if all other nodes were down and nothing was deleted, when reads by number are promised to go on. So no rule can refuse the one and serve the other. `tests/known/test_versions.py` shows it.

**Test.** `test_a_reader_that_first_asks_a_cut_off_node_gets_no_deleted_version` in `tests/versions/test_alone.py`.

# A revoked node got the wrong advice

**Found by** an independent test of the operator's tools.

**How it showed.** After a node's certificate was revoked, `node health` advised `node recover`, and `node check` passed. Nothing named the revocation.

**Cause.** The other nodes simply close that node's connections, so they look absent to it. The check took any HTTP answer as proof that its certificate was accepted, even a refusal.

**Fix.** The check reads the answer, and fails with the remedy. A node that hears from too few others points to the check.

**Test.** `test_a_node_whose_certificate_is_revoked_is_told_the_remedy` in `tests/node/test_deployment.py`.

**Cost.** None.

# Revoked keys worked after a restart, and were still sent to

**Found by** an independent, model-run test of the border.

**How it showed.** After a power cut, with one keeper still off, a revoked admin could read status, restart nodes and run `node recover`. Apart from
that, a gateway sent a whole catalogue to a node whose key its site had revoked.

**Causes.** A node learns that an entry is committed only with its next write, so without a leader it never applied a revocation that was last on its disk.
The rescue paths are open just then. And a border connection checked the other end only when a packet came in.

**Fix.** While a node has no leader, it also honours the revocations in its log that it has yet to apply. Before it serves a rescue path it asks the site's
other nodes too, which covers an old or empty disk. A separate file of revocations was considered, but it would be lost with the same disk. The border
checks the other end before it charges a payload, and again before each frame.

**Cost.** A rescue request to a node without a leader can take 0.5 s longer. A node that missed the revocation and reaches no other node still shows its
status to that key; it cannot recover the site alone.

**Tests.** `tests/node/test_admission.py` and `tests/border/test_revocation.py`.

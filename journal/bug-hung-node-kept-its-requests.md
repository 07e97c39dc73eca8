# `score` waited for a node that its site had given up

**Found by** a rerun of an independent test of the clients, on a busy machine.

**How it showed.** One node's disk hung as a run began. After 100 s the run had 62 parts and still waited, while a second run took 2 s.

**Cause.** The node refused new requests, but kept those that it had taken. 0.8.0 had only taught the client to ask another node after 20 s plus ten times its slowest answer. A first answer that takes 8 s, as under load, makes that 100 s.

**Fix.** Once the site goes on without a node for its disk, that node ends its requests under way with a 503, apart from those that an operator needs. This covers every kind of request, and older clients too. The client's patience remains for a connection that goes silent.

Letting the client's pulse give up at a 503 was rejected. A site without a leader answers so too, and `node recover` must not be broken off there.

**Test.** `tests/node/test_shed_requests.py`.

**Cost.** One cancellation scope for each request.

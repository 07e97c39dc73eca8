# An old client's many picks passed the memory budget

**Found by** a review of 0.8.0, which listed it as a known issue.

**Cause.** A client of 0.7.0 plans parts without room for their picks. The node scored such a part in pieces, but then joined and encoded them, and so held it three times.

**Fix.** The pieces are sent as they are, between msgpack's headers, and a node holds one such part at a time.

**Test.** `tests/scores/test_parts.py`.

# A pinned model needed the keepers for its names

**Found by** an independent test of the clients.

**How it showed.** Without most keepers, a pinned model could score rows, but could not be pickled or exported.

**Cause.** Every page of the catalogue waited for the site log, and a client read on until an empty page.

**Fix.** A page within the catalogue that is meant needs no keepers, and a model stops at its own width.

**Test.** `tests/scores/test_odd_rows.py`.

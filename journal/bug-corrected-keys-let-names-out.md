# Correcting a night's keys let one user's names out

**Found by** an independent test of the clients and connectors.

**How it showed.** An export had its users' ids in the wrong form, and was corrected. Each name that one user had then counted as two users' name, and joined every site's catalogue for good.

**Cause.** A name's tag was stored before its load began, and said nothing of that load. So it outlived a correction, a full load and a crash.

**Fix.** A tag comes with a mark of its load's lines, and [counts only while those do](judging-loads.md#new-items). A load says which loads it takes the place of. A correction also takes back the names that wait for the dataset's owner, except for a request that is already on its way.

**Test.** `tests/inputs/test_lone_items.py`, `test_random_exports.py` and `tests/jobs/test_offers.py`.

**Cost.** An awaited name takes 10 bytes in the site log, where it took one. The tags of 0.11.0 no longer count.

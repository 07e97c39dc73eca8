# A read after a receipt could miss that write

**Found by** an independent check of a recorded run under faults, in which one of 13,171 lookups was stale.

**How it showed.** A user was erased, and a lookup at a node that lagged still scored them. With the link to the leader cut, that lasted about 3 s.
On five nodes it needed no fault: 0.3 to 0.9% of the lookups that followed a receipt at once were stale.

**Cause.** A node may answer without the leader if most keepers know of no later entry for the table. An entry that stems from a client's request is
logged under a wrapper's name, with its table inside, and the keepers compared only the outer name. So they overlooked every change by a client:
loads, erasures, new items, and rollbacks of "latest".

**Fix.** `sitelog/quorum.py` opens an entry with the function that applies it. All six callers of `sync_table` go through that one test.
Reading them showed a second entry that changes a table under another name, the one that installs a backup. It now counts too.

**Test.** `tests/sitelog/test_quorum.py`, whose cases with a wrapped entry and with a restore fail without the fix.

**Cost.** A read that races a client's write to the same table now asks the leader, and waits if there is none.

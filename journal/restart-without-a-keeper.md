# Restarting a site without one of its keepers

If most keepers restarted together while one stayed down, the site waited for that one, or for `farspan node recover`. The project's own records listed that as a bug. The question was whether it could go on by itself.

**With three keepers it cannot,** while one disk may be old. Take keepers A, B and C, with A down and the other two restarted.

1. In one history, nothing happened after some moment.
2. In another, A and B committed a receipt after that moment, before C saw it. B then came back with its disk of that moment.

B and C hold the same bytes in both. A rule that goes on in the first history therefore loses an acknowledged receipt in the second.
The log's simulation [met that](site-log.md#options) in 6 of 132 schedules. Committing on all three disks would avoid it, but any one node's failure would then stall writes.

**With five keepers it now goes on without one.** Each entry, and each vote that won a term, is on three disks. One may be absent and one old, and the third still answers.
The restart asked for every keeper only because its rule was made for three. It now spares one node if every roster that may be in force and names that node has five keepers or more, of which at most one has an empty disk.
The absent node stays in the new roster, so quorums still meet, and the leader then replaces it as usual.

**Four keepers still wait,** though their quorum is three too. The absent one may have logged the removal of another, unknown to the rest. It could then win a term with one further vote, and that voter's disk may be the old one.
The restart might pick a lower term, and the absent log would later outrank newer entries. Two absent keepers of five, as when a zone stays down, are the case of three keepers again.

**So does a site that may lose two disks,** for its zones or its third copy. The first rule spared a keeper there too. An independent test on real nodes then lost an acknowledged load, when two of its three disks came back old and the third was 20 s late. If the power went right after the receipt, no site noticed.
The same test saw that a failed vote let the next one skip the 5 s wait. Each now has its own.

**Cost.** A fifth keeper that is over 5 s late is not heard. If two of the other four have old disks, which is beyond the promise, its newer entries are now lost where the wait would have saved them.

**Tests.** `tests/sitelog/test_absent_keeper.py` has seeded power cuts, the rule's edges, and five real processes.

# Why a restarted site still waits for every keeper

If most keepers restart together while one stays down, the site waits for that one, or for `farspan node recover`. The question was whether it could go on by itself.

**With three keepers it cannot,** while one disk may be old. Take keepers A, B and C, with A down and the other two restarted.

1. In one history, nothing happened after some moment.
2. In another, A and B committed a receipt after that moment, before C saw it. B then came back with its disk of that moment.

B and C hold the same bytes in both. A rule that goes on in the first history therefore loses an acknowledged receipt in the second.
The log's simulation [met that](site-log.md#options) in 6 of 132 schedules. Committing on all three disks would avoid it, but any one node's failure would then stall writes.

**With five keepers and one absent it should be possible,** since each entry is on three disks, of which one is left. That was not built.
A roster passes through four keepers whenever one restarts, and the rules that tell a restored site's old disk from its new ones all rest on hearing from everyone.
A mistake there loses receipts, while the wait loses nothing, and the node names the keepers that it waits for and the command.

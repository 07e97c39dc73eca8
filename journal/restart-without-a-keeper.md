# Restarting a site without one of its keepers

If most keepers restarted together while one stayed down, the site waited for that one, or for `farspan node recover`. The project's own records listed that as a bug. The question was whether it could go on by itself.

**With three keepers it cannot,** while one disk may be old. Take keepers A, B and C, with A down and the other two restarted.

1. In one history, nothing happened after some moment.
2. In another, A and B committed a receipt after that moment, before C saw it. B then came back with its disk of that moment.

B and C hold the same bytes in both. A rule that goes on in the first history therefore loses an acknowledged receipt in the second.
The log's simulation [met that](site-log.md#options) in 6 of 132 schedules. Committing on all three disks would avoid it, but any one node's failure would then stall writes.

**With five keepers it could, and we undid that.** Each entry is on three disks. One may be absent and one old, and the third still answers. Commit 11b288eb therefore went on after 5 s without one of five.
An independent, model-run test on real nodes then lost an acknowledged load, when two of its three disks came back old and the third was 20 s late. If the power went right after the receipt, no site noticed, and a job committed with 600 of 700 rows.
Commit 0fcbbca3 waited again wherever the settings allow two disks to be lost. That left the same silent loss at a default site, although a loss beyond the stated tolerance is promised to be reported.

| way to keep the faster restart | why not |
| --- | --- |
| Commit on four of five disks | A site with two nodes down could not write, nor safely remove them. |
| Go on only if no disk shows that it is old | A snapshot of a whole machine shows nothing. |
| Report the loss when the late keeper returns | Jobs may have committed by then. The keeper also cannot tell an acknowledged entry from one that only it had, since it saves the commit index later. |

The four that answer hold the same bytes whether or not the load took place, so no rule of theirs can both go on and notice. A restart waits for every keeper again.

**Cost.** After a power cut, one keeper that stays down stops its site until an operator runs `farspan node recover`. `tests/known/test_keepers.py` shows that.

**Tests.** `tests/sitelog/test_absent_keeper.py` has seeded power cuts, and five real processes of which only the late one has the last entries.

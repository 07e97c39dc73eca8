# A recovering site still guessed, and revived an erased user

**Found by** an independent test of [the last fix](bug-repeat-or-new-erasure.md), and by reading for more of the kind.

**How it showed.** In each case, the site acknowledged a new erasure, and an older readmission then undid it.

| the new erasure | the guess |
| --- | --- |
| had no id, and the keys of a lost one without an id | It is that one's repeat. |
| came when every site had lost the readmission | Steps come in their old order. |
| was its key's only one, and no site had a note of the readmission | A readmission answers an earlier erasure. |
| came before another site noticed the loss, and the nodes then restarted | The site came back at its last start. |
| was repeated after a second restore, and had a note, which the readmission lacked (an independent test found this in our first fix) | Steps without notes are the latest. |
| came after `site resume`, where the readmission had been given up, or repeated under another id | After resuming, every unknown id is a new request. |

**Cause.** Each guess let a replay without evidence run through. But that replay and the harmful history are the same messages, so no rule can accept one and refuse the other.

**Fix.** A readmission overrules an erasure only with evidence that the erasure is older: it is in the backup, the notes of both show that, or the operator says `--after`.
The code that matched erasures without ids to lost ones is gone. The notes of earlier recoveries now also recognise a late repeat.

**Why a refusal.** We could accept the readmission and keep the user out. But if the erasure was a repeat, the replayed loads would then drop that user's rows for good. At a refusal, nothing is lost yet.

**Cost.** A replay stops at a readmission until it has `--after`, if its erasures lack their old ids, or if no site has notes of them. That includes every replay at a site without peers.
If the site is lost again before that answer, the unplaced erasure counts as a new request, and the user stays out.

**Tests.** `test_no_replay_however_careless_overrules_a_new_erasure` in `tests/jobs/test_erasure_order.py` shuffles, doubles and skips steps in 1,500 histories. `tests/jobs/test_doubtful_erasures.py` has the single cases.

# A paused node's restore froze a site that had resumed

**Found by** a model-run test under faults, once, on real nodes.

**How it showed.** A node was paused 0.6 s into `site restore`, and woke 18 s later. Another had finished the restore, and the site had resumed. It then stayed "being restored", and took no load or job. A second `site restore` was refused, since the site was not empty.

**Cause,** from reading the code. The stale attempt's `Freeze` went to the new leader, and the attempt was cancelled before it could thaw.

**Fix.** Like a leader's duties, a backup or restore can now log entries only in the term in which it began. That costs nothing, since a change of leader ends it anyway.

**Test.** `tests/backup/test_deposed.py` keeps a deposed leader's attempt running, and saw its `Freeze` logged before the fix. The first case rests on a race, and was not repeated on real nodes.

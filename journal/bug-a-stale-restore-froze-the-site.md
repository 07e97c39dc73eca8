# A paused node's restore froze a site that had resumed

**Found by** a model-run test under faults, once, on real nodes. **It is open. No fix was tried, and no test shows it.**

**How it showed.** A node was paused 0.6 s into `site restore`, and woke 18 s later. Another had finished the restore, and the site had resumed. It then stayed "being restored", and took no load or job. A second `site restore` was refused, since the site was not empty.

**Likely cause.** The stale attempt's `Freeze` in `backup/restoring.py` reaches the new leader, and the attempt is cancelled before it can thaw. Proposing it under `on_duty`, with the term in which the run began, should prevent that.

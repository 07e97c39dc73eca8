# An erasure with a short deadline was late after a pause

**Found by** an independent, model-run check of recorded requests, in three runs of three. It is open, and no fix was tried.

**How it showed.** A node was paused for 5 s under load. An erasure with a deadline of 36 s then stayed on disk for 60 s, with all nodes up. The status called it overdue, but advised starting or wiping healthy nodes.

**Cause.** Copies that the log never named are deleted only after two epochs of 30 s (`Sweeper._age`), whatever the deadline.

**Test.** There is none yet.

# A correction that had been taken was refused in its replay

**Found by** an independent test of the record.

**How it showed.** An addition that eight others had followed was corrected after the backup. The site was restored the
next day, and refused that correction's replay.

**Cause.** The backup's rows had aged meanwhile. So the horizon, up to which compaction may sum additions, had passed them.

**Fix.** A recovering site [sums no additions](bug-replay-forgot-what-overlapped.md). It now records the horizon that it
had before, and corrections go by that. Stopping compaction would have stopped erasures too.

**Test.** `tests/inputs/test_refused_corrections.py`.

**Cost.** Additions take their unsummed space until the first compaction after the site has resumed.

# A disk from before a restore took its site over

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A site was restored, resumed, and acknowledged 200 rows. Then one node started with its folder from before the restore. It became
leader, the other nodes dropped their logs for its one, and the 200 rows' files were swept from every disk.

**Cause.** A restored site counts its terms again from the backup's. The old disk had the higher term, so its log looked the most complete. It
deposed the leader, and won the election that is meant for a site whose keepers have all restarted.

**Fix.** Three rules, since each has a gap that another covers.

1. A reply to a poll says whether that run of the process is a keeper. While most keepers of some roster still run, nobody may restart or recover the
   site. This uses no clock, but does nothing if the whole site restarts just as the old disk returns.
2. A restart or recovery takes a term of at least the time in seconds, by the median of the voters' clocks. The history that began later then has the higher
   term. This fails if most clocks were far ahead before the restore, or if the restore comes within 17 minutes of a recovery that closely followed a restart.
3. Each restart or recovery adds a random era to the roster. A candidate that finds two others in an era that it never had, and nobody in its own, stands aside and
   votes as an empty disk would. This came after an independent, model-run test of the first two met both their gaps: a restart during a leap of the clocks, a rebuild, and
   another restart with one old disk. It asks for a lone disk, since the nodes that a recovery left behind must not outvote the two that went on.

**Options that failed on paper.** A fixed jump ties two restores of one backup. An era in the roster, compared before the term, is unsafe: a
candidate can write its era to its own disk alone, and later outrank committed entries. The era has to be in the term, which voters save. A wider
count would have taken random bits from the term, and those are all that keeps two candidates from sharing one.

**Tests.** `tests/sitelog/test_eras.py`. It costs three more fields in a poll's reply, and up to 256 numbers in a roster.

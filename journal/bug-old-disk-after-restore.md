# A disk from before a restore took its site over

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A site was restored, resumed, and acknowledged 200 rows. Then one node started with its folder from before the restore. It became
leader, the other nodes dropped their logs for its one, and the 200 rows' files were swept from every disk.

**Cause.** A restored site counts its terms again from the backup's. The old disk had the higher term, so its log looked the most complete. It
deposed the leader, and won the election that is meant for a site whose keepers have all restarted.

**Fix.** Two rules, since each has a gap that the other covers.

1. A reply to a poll says whether that run of the process is a keeper. While most keepers of some roster still run, nobody may restart or recover the
   site. This uses no clock, but does nothing if the whole site restarts just as the old disk returns.
2. A restart or recovery takes a term of at least the time in seconds, by the median of the voters' clocks. The history that began later then has the higher
   term. This fails if most clocks were far ahead before the restore, or if the restore comes within 17 minutes of a recovery that closely followed a restart.

**Options that failed on paper.** A fixed jump ties two restores of one backup. An era in the roster, compared before the term, is unsafe: a
candidate can write its era to its own disk alone, and later outrank committed entries. The era has to be in the term, which voters save. A wider
count would have taken random bits from the term, and those are all that keeps two candidates from sharing one.

**Left.** An old disk still wins if both gaps meet: the whole site restarts as it returns, and the clocks were wrong as above. The other sites then report a loss.

**Tests.** `tests/sitelog/test_eras.py`: 46 of its 49 cases fail without the fix. It costs two more fields in a poll's reply.

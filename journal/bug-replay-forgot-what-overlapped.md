# A replayed full load dropped the loads that had overlapped it

**Found by** reading the fix for [rows of the backup](bug-replayed-full-load-dropped-rows.md).

**How it showed.** After the backup, a full load began, an addition committed, and then the full load did. A replay in
the order of the commits dropped the addition's rows, with exit code 0.

**Cause.** A full load drops what is older than its beginning, and a replay has no overlaps. The restored site gets
the same requests as if the addition had come first. So it cannot decide from them or from its backup.

| considered | result |
| --- | --- |
| Tell the operator to replay the full load first, as before | Few know which loads overlapped. A user who is in both also ends up with another row. |
| Refuse a replayed full load that would drop replayed rows | It refuses every ordinary replay of a day's additions and the night's export. |
| **Let the other sites remember the overlap** | Chosen. They already remember erasures, and the site cannot resume without them. |

**Fix.** At its commit, a full load notes a hash of its name with that of each of the first four loads and batches that
overlapped it. The leader keys these with the secret of its erasure notes, and sends them to the other sites. A replayed
full load asks for them, and counts as begun before the first one that it finds. While a site recovers, compaction sums
no addition with older rows, so that they can still be told apart.

**Test.** `tests/jobs/test_replayed_full_loads.py`.

**Cost.** A full load that was overlapped sends each other site 18 bytes for each of the last 4,000 notes. A replayed
full load that would drop replayed rows exits with 75 until all other sites answer, or one that has kept its past. As with erasures, there is no note
from the last second, from a time when the site was cut off, or from an earlier release, nor if all sites
have lost theirs.

**A gap.** My first version took any answer. An independent review restored the answering site too, while the one with the
note was down, and the rows were dropped.

**It could keep too much,** if it [took another run for its own](bug-replay-took-another-run.md).

# An addition that compaction had summed was added again

**Found by** an independent test of the clients and connectors.

**How it showed.** After twelve hourly additions and an erasure, the first hour's file loaded again under a new id.

**Cause.** A day that expires too early must be loadable again. So a load counted as gone if no stored file of its day spanned its stamp. But a sum has the stamp of its last addition.

**Fix.** The expiry itself notes, for each day, up to which stamp it has dropped the rows. No rule for repeats looks at stored files any more.

**Test.** `tests/inputs/test_counted_once.py`, and the compactions in `test_random_exports.py`.

**Cost.** A day that expired too early under 0.11.0 has no such note, so its additions need `--again`.

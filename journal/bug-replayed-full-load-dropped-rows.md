# A replayed full load dropped rows of the backup

**Found by** an independent test of the operator's tools.

**How it showed.** A load had committed while a full one was open, and the backup had both in that state. After a
restore, the full load's replay dropped the other's rows.

**Cause.** The restore forgot when the full load had begun.

**Fix.** It keeps that time for the replay, and compaction keeps a fence there.

**Test.** `tests/inputs/test_repeats.py`.

**Cost.** None. If both began after the backup, the site has no record of either, so the operator must replay the full
load first.

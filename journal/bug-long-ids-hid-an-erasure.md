# Two long ids that began alike hid a lost erasure

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A user was erased, readmitted and erased again, under ids like `gdpr-erasure-UUID-DATE`. After a restore, `site resume` did not ask for the second erasure, and the next version had the user.

**Cause.** A note has room for 48 characters of an id, and the rest was cut off. With the same keys, the second erasure passed for a repeat of the first.
Likewise, a new erasure during a recovery passed for the repeat of a lost one, and the lost readmission then undid it.

**Fix.** A longer id is noted by its first 37 characters and a hash of the whole. Hashing only when two of the site's own ids collide would have left old notes alone, but misses the second case.

Witnesses keep the cut notes of earlier releases for good. One is ignored once the site has told the same entry again. Otherwise it stands for the first request that fits it, so a repeat under the old id is still recognised.

**Cost.** The list of lost erasures shows less of a long id. Two such erasures that 0.9.0 made still look alike if the site is lost before it has run this release.

**Tests.** Those that use `LONG` in `tests/jobs/test_erasure_order.py`. The fix left [two holes after an upgrade](bug-cut-ids-after-an-upgrade.md).

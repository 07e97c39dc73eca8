# Kept tiles failed jobs, and made nodes unready, once a dataset gained an item

**Found by** two independent tests, of the engine and of a recorded load.

**How it showed.** After a new item, every job with `--keep-previous-cut` ended in an internal error until `tiles/` was deleted.
And when an erasure fell due, the loop that tends the tiles failed at all nodes at once, so that no node of the site was ready for 21 s.

**Cause.** Both took the width from an old cut. A job laid fresh tiles out in its own width, but got kept ones in its cut's.
An erasure moved tiles to a later cutoff with their old width, though the rows up to that cutoff had newer items. The kernel's `ValueError` then passed a handler that expected only the project's own errors.

**Fix.** Tiles are patched to the job's width, and move to a later cutoff with the dataset's present width.
Any error in patching now only gives those tiles up, and the shard is read from the stored rows.

**Not a bug.** Patched tiles skip the check for negative values under `log1p`. They cannot hold one: only counts are kept, and a patch that would make any other value gives up.

**Cost.** None.

**Tests.** The last three of `tests/engine/test_stale_tiles.py`.

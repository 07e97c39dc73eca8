# Readers of a scratch file shared one writable copy

**Found by** restoring a check that had been dropped from `tests/engine/test_memory.py`.

**How it showed.** Overwriting an array that had been read from scratch changed what the next reader got. No job is known to have been harmed.

**Cause.** Readers who need a whole array at the same time share it, and it stopped being read-only when files were no longer mapped.

**Fix.** It is read-only again. The one reader that changes its array, the forward product's partial sums, takes a copy.

**Cost.** One copy of a shard's partial scores, and only if they came from the disk.

# Damage to the tiles that last between jobs gave wrong versions

**Found by** an independent, model-run test of the core.

**How it showed.** One bit flipped in each of a node's scratch files between two jobs. The next job, and the one after it, committed with items' sums off by 64. Both copies of the rows were intact.

**Cause.** Tiles that stay on disk from night to night had no checksum, and each night patched the last one's.

**Fix.** They get a CRC-32 as they are written. It is checked before a job uses them, and before an erasure copies them. Damaged tiles are given up, and laid out again from the rows.
At first only tiles that had just been spilled got one. A second test showed that a patch which changes nothing hands on the old files, which then counted as in memory.

**Test.** `test_tiles_that_a_disk_has_damaged_are_laid_out_again` in `tests/engine/test_lasting.py`. Without the fix, the components have other bits. Also the last of `tests/engine/test_tile_cache.py`.

**Since then,** [all scratch files have checksums](scratch-checksums.md), which took the place of this one.

**Cost.** Each job reads its lasting tiles twice more.

# A sealed job took half of a load

**Found by** an independent, model-run test of the core.

**How it showed.** A `--seal` job committed rows that no export had, in two ways. Two labels had been sealed after a load, and its correction withdrew only the first.
Or another load with the same label ended while the first was half done.

**Cause.** A load had one label, and a label was held or not, with no note of who held it.

**Fix.** Each load lists the labels that it holds. A label counts again when no load holds it. A load lets go when it ends or is stopped, when a later load has sent the same lines or dropped
its rows, or when the operator seals the label. A correction holds every label of the loads that it replaces.
A later test found that a rerun under a second label dropped the first, and read that a correction without a batch freed its load's label. Both are kept now.

**Cost.** After a load has died, other lines under the same label no longer seal it. The load must be finished or corrected, or the operator must run `rows seal`.

**Tests.** `tests/inputs/test_seals.py`.

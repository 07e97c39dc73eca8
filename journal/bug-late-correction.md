# The newest load could not be corrected after 12 hours

- **Found by** an independent, model-run test of the nightly script.
- **It showed** without a window, when a correction lacked a user of the first export, 13 hours later or after any erasure. It was saved, then refused, and jobs saw a mix.
- **Cause.** Taking rows back needs their versions from before the first export, which compaction folds after 12 hours.
- **Fix.** Compaction keeps a fence before the newest named load, until another load rules its correction out. Only an erasure reaches behind that fence.
- **Test.** The first two of tests/inputs/test_late_repairs.py. An older test that expected the refusal now gets it only for history that an earlier release folded.
- **Cost.** The rows that the newest named load replaced stay on disk until the next load: at most one more copy.
- **Later,** an independent, model-run test found a second correction refused half way, if the first export had only erased users. History was kept from before the first batch with rows,
  and looked for from before the first batch. The undoing now skips batches without rows (tests/inputs/test_erasing_loads.py).

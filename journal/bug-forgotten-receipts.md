# A forgotten receipt was taken for none

- **Found by** independent, model-run tests of row storage. The retry that loaded twice was in the project's own records.
- **It showed** after 100,000 batches: a `--full` load of more never ended, and corrections, `--as-of` and `add` lost their guards, with exit code 0.
- **Cause.** All of them searched the receipts, of which a dataset keeps the last 100,000. A load of over 200,000 batches also pushed out every other load's record, and the next load its own.
- **Fix.** Each load has a `Progress`, with a bit for each batch until all are saved. The ledger keeps each day's last writers, and the newest export's day.
  A large load now costs other loads only their bounds. A batch outside loads leaves 32 bytes when its receipt goes, so a retry still gets its receipt.
  In a dataset of an earlier release, forgotten receipts count as other loads' batches.
- **A retry over 1.1 million batches old** still loaded again, since traces for good would grow the checkpoints without bound. Each million now moves into a file on two nodes,
  with a page for each bucket. A batch looks there first, and its entry is void if another file has come between.
- **What is left.** The records cover 100,000 loads. Traces that 0.3.0 dropped, or whose file loses both copies, are gone.
- **Tests.** Those with `few_receipts` in tests/inputs/test_overlaps.py, and tests/rows/test_archives.py.
- **Cost.** Up to 34 MB a dataset in each node's memory and checkpoint. For each million batches that a program has sent of its own, 34 MB on two disks, and a read of 32 KB for every later batch.

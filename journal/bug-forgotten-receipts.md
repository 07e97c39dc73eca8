# A forgotten receipt was taken for none

- **Found by** independent, model-run tests of row storage. The retry that loaded twice was in the project's own records.
- **It showed** after 100,000 batches: a `--full` load of more never ended, and corrections, `--as-of` and `add` lost their guards, with exit code 0.
- **Cause.** All of them searched the receipts, of which a dataset keeps the last 100,000. A load of over 200,000 batches also pushed out every other load's record, and the next load its own.
- **Fix.** Each load has a `Progress`, with a bit for each batch until all are saved. The ledger keeps each day's last writers, and the newest export's day.
  A large load now costs other loads only their bounds. A batch outside loads leaves 32 bytes when its receipt goes, so a retry still gets its receipt.
  In a dataset of an earlier release, forgotten receipts count as other loads' batches.
- **What is left.** Those traces cover a million batches, and the records 100,000 loads. Keeping them for good would grow the site log's checkpoints without bound.
- **Test.** The tests with `few_receipts` in tests/inputs/test_overlaps.py.
- **Cost.** Up to 39 MB a dataset in each node's memory and checkpoint, once a program has sent 1.3 million batches of its own.

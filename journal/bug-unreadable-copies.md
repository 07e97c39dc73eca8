# A copy that the disk could not read still counted

**Found by** an independent, model-run test of the core, with a preloaded library that gives `EIO` below real nodes.

**How it showed.** A version's block on a bad sector counted for good. Once its other copy had been lost too, the site could not read its latest version, never fetched it from another site, and warm
jobs hung. A ledger file on a bad sector kept its node from being ready after any restart. And 75 s after a disk had died under a running node, 12 of 20 files of rows had one copy, while the site
listed none as short.

**Cause.** Each store knew a missing file and wrong bytes, but passed any other error on to its caller. In the ledger and in the sweep of rows, that error also ended the very pass that reports losses.

**The rule.** A file that the disk does not give back is no copy. `disk.is_lost` excepts only the errors that say nothing of the file, such as a lack of descriptors.

| Store | What it does now |
| --- | --- |
| Versions | The file stops counting, and is copied again. While no live node has the block, it is tried every 5 s. A folder that cannot be listed holds nothing. |
| Rows | A sweep that cannot list or delete still reports its losses, but confirms no erasure. The scrub does not rest after a bad copy, so it goes through a dying disk at once. |
| Audit ledger | The copy counts as empty, and is renamed to `.damaged` when another arrives. It stays listed, so an export fails if no node can read a segment. |
| Site log | A failed read is damage, at a start and in the scrub, so the log is written afresh. |
| `node.json` | The spare label stands in, and the bad one is written again. |
| The notes that reveal a restore | They match nothing, so the other nodes decide whether the site was restored. |

Messages, tiles, scratch files and the tap already took any error for a loss. Catalogues are stored as rows are.

**Deleting the file,** as for a wrong digest, would have been shorter. But a loose cable gives the same error, and may hit both copies, so the file stays until a good one replaces it.

**Tests.** `test_unreadable.py` in `tests/versions`, `tests/rows` and `tests/border`, `test_a_log_whose_first_sector_is_bad_is_written_afresh` and `test_a_label_on_a_bad_sector_is_written_again`.

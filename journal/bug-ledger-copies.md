# The audit ledger lost copies in a drain, after a failed sync, and to a flipped bit

**Found by** an independent, model-run test of the operator's tools, and in the project's own records.

**How it showed.** A site was moved to new machines by the book, and 137 of its ledger's 502 segments were gone, with every command at exit 0. Apart from that, after one
I/O error, 8 of 48 payloads left with their line on one disk. And one flipped bit in one keeper's copy falsified `audit total`, and was copied to the nodes that replaced the others.

**Causes.** Only keepers copy the ledger, so a new node began once a drain made it one, and neither the drain nor health waited for that. And Linux may drop the pages of a failed sync
and report the next as a success, while the retry found its lines "already there".

**Fix.** A draining node is needed until two lasting nodes have each of its segments. A keeper is not ready until it has copied the ledger once, and it looks again whenever the nodes change.
Lines whose sync failed are cut off, and written again. The sync now runs under the same lock as the write, or a second caller could take another's failure for its own success.

Lines had no checksum, and of equally long copies the last node's always won. Now each line ends in a CRC-32. A copy that fails it on a read counts only up to that line, so the usual repair
replaces the rest. That alone missed the lines of earlier releases, the header, and a flip in the checksum's own name, as an independent, model-run test of the fix showed. So a segment with
checksums must have them throughout, and every read compares all copies. Most decide, and a tie is an error that names the nodes.

**Cost.** 19 bytes a line, and each read of a segment reads all its copies. A drain, and a replaced node's readiness, wait for the copy.

**Tests.** `tests/node/test_ledger_copies.py`.

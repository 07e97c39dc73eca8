# Damage was guessed, and a loss shown as made good too early

- **Found by** independent, model-run tests of row storage and of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| Replacing disks by the documented sign lost 12 of 30 files, and `site restart` with a new `data_dir` 18. | A node was ready once its log had caught up, before it had even reported its missing copies. | It is ready once it has reported them, and those that have another copy are repaired. The same holds for blocks of versions, which the first attempt missed (tests/jobs/test_made_good.py). |
| A flipped bit in a file's format was never repaired. | It passed for a later release's file. | Only a file that matches its digest does. |
| Good copies were marked damaged. | A lack of file descriptors counted as damage. | A shortage is a reason to try again. |
| A copy that was put back stayed unreadable for up to a minute for each file on the node. | Only the scrub lifted a mark. | The sweep reads a marked copy whenever its file has changed, and once after a start. |
| Nodes took over each other's folders, and deleted the rows in them. | A damaged label counted as none. | A folder has a spare label, which also mends one flipped bit. One with data and neither is refused. |
| No way on repaired a lost file of awaited names. | Every load and job had to read all such files. | A rerun's names restore it by digest. Otherwise they get new numbers, only rows with the old ones wait, and a full load retires the file. |
| Receipts named only nodes that had been drained and removed. | A node that was cut off placed copies by its old view, and the log checked only their age. | A removal ends two epochs first, which outdates those copies, and then counts again. |

- **Tests.** tests/rows/test_disks.py, tests/node/test_labels.py, and those of awaited names in tests/inputs/test_late_repairs.py.
  The older test of an unknown format changed a stored file in place, which is damage. It now stores a file of that format under its own digest.
- **Cost.** An emptied node is not ready until its files are copied. Batches that are being written during a `node remove` are sent again.

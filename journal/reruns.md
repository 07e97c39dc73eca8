# Know a load by its lines, and keep what cannot be loaded yet

## Problem

Five ways of running something again gave wrong rows without a word: an addition after `--unknown-items skip`,
an addition after a Delta table was compacted, a site that loaded before the owner had added the night's items,
a corrected export, and an old file with a user who had been erased since.

## Recognising a rerun

| option | result |
| --- | --- |
| A digest of the chunks in their order, as before | Compaction changes the order, and a new item changes the columns. |
| A sum over the lines, and batch bounds that follow from it | Bounds that no order changes must count a row for every line, so batches become about three times smaller. Not built. |
| A rerun sends the hash ranges that have no receipt | Two runs at once, with different bounds, overlap. Not built. |
| **A sum over the lines, and the site records the first run's bounds and width** | Chosen. Every run then sends the same batches, which the site can check. |

The old digest is still computed for additions, since a site has no record of a load from before the upgrade.
A folder or Delta table that has grown has other content, so the record also keeps 16 hashes of its files.

## Entries of unknown items

| option | why not |
| --- | --- |
| Side files, added as batches when the items come | A later `replace`, an erasure, a window and a full load would each need code for them. |
| Remember the width, and send the rest on a rerun | Somebody has to rerun. |
| **Columns past the last possible one, placed when a shard is read** | Chosen. It costs two more copies of each shard that has such entries, until those rows are replaced. |

At first any growth of the catalogue made a site that had ever skipped an item report changed rows, which
started needless jobs. Now the item must be one that an entry waited for.

## Corrections

With a window, a correction is a full load of its day, because no record can remove a row from one day only.
Without one, the rows whose newest version still has a stamp of the first export are put back as they were.
That needs the history from before it. Both refuse if they would undo another load.

## Erasures

The log keeps 7 bytes for each erased key, so that the largest erasure fits into one entry. Two keys share those
with odds of 1 in 7e16. Files would have kept the log small, but losing one would have stopped all loads.
The erasure's own day counts as old, since that day's export holds what the user did before.

A site has no record of a load from before 0.2.0, so such a file counted as new lines and brought back even a user who was
erased after the upgrade. Its receipts still have each batch's digest, and a file is still cut into the same batches (checked on 6M lines, sorted and
shuffled, against both releases; a large folder of small files may be cut elsewhere). So a batch
that has an erased key is looked up by that digest, in both formats, and takes the time of its first receipt.

An earlier release kept no trace of a key once its erasure was done, so those erasures must be repeated once after the upgrade.

| option for those | why not |
| --- | --- |
| Leave out the rows of a known batch that the site no longer has | A full load or a lost file also removes rows, which a reload must bring back. Each batch would read the whole dataset. |
| Refuse a known batch that is older than such an erasure | Most batches of an export that lacks the user are unchanged too. |

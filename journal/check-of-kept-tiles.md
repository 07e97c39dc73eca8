# A check of kept tiles, factors and sampled starts

Tiles now last on disk and are patched, and nothing checks a patched row while a job runs. Weights became factors, and open jobs start from samples.
This is an independent, model-run check of those changes. It found four wrong answers, which are all fixed.

## The promises, and what was held against them

| promise | check |
| --- | --- |
| A version has exactly the rows that were saved by its cutoff. Neither kept tiles nor a resumption change its bits. | `tests.campaign.tiles` computes each version again in one process, from a plain dictionary of what the clients sent. The components and the mean must have the same bytes. |
| A patch gives the tiles that laying out would. | After each round, it decodes every saved file and compares it with that dictionary at the file's own cut, entry by entry. |
| A node confirms an erasure, or gets ready, only once its tiles lack those rows. | No file may be older than an erasure that is done. `engine/test_stale_tiles.py` searches the files' bytes for the keys' hashes, also on a node that was down. |
| Damaged tiles, old disks, restores and a name declared again cost only time. | The campaign flips and truncates files, puts back old ones, and restores a site whose tiles have later loads. |
| An open job meets the accuracy contract, and its figures are true. | `tests.algorithm.awkward` plants a trend in the rows that a sample takes last, under every weighting, with tiny sites, large counts and real values. |

The campaign has two sites of three nodes, one dataset with a window and one without, and two models of each. Rows have 200 to 700 entries a load.
Clients add, replace, correct, erase, readmit, quarantine, add awaited items and ask for earlier cutoffs, while days pass and expire.

## Runs

    python -m tests.campaign.tiles --folder /tmp/tiles --seed 1 --policy private --days 7 --seconds 25

| policy, seed | code | faults | restores | versions | files of tiles | rows reused | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| open, 0 | before the fixes | 13 | 1 | 63 | 267 | 20,778 | All were right. |
| private, 1 | before the fixes | 12 | 1 | 36 | 126 | 11,654 | **One version had other bits.** |
| open, 2, with 2 MB a node | before the fixes | 23 | 2 | 186 | 385 | 28,758 | All were right. It ended with an error, since the checkout was updated under it. |
| private, 1 | after the fixes | 16 | 2 | 72 | 239 | 21,891 | All were right. |
| private, 3 | after the fixes | 13 | 1 | 63 | 205 | 17,534 | All were right. |
| open, 4 | after the fixes | 15 | 1 | 112 | 392 | 33,113 | All were right. |
| open, 0 | a build that never sheds rows | 3 | 0 | 12 | 46 | 3,739 | It was caught at its first erasure, as it should be. |

- `python -m tests.algorithm.awkward 0 60` ran 180 jobs, of which 157 took a sample. All met the contract. It lowers the sizes from which jobs sample, so that 70,000 rows will do.
- A throwaway script ran 134 small, crowded jobs with full, constant and dominant columns under every weighting. Five had an inexact mean, and one was refused for its range.
  After the fix, none of 97 was wrong, and two were refused for their range, as the docs allow.
- Another made 462 patches at the edges of slabs and of the values' types. All gave the bytes of fresh tiles.
- `Moves`, of `algorithm/test_moved_shards.py`, ran seven jobs with up to 600 moves each, and 2,755 in all. After the fix, no message changed.

## What was wrong

| bug | cause | how it was found | test |
| --- | --- | --- | --- |
| A private job that resumed on other nodes left some rows out of its items' sums, or could count them twice. | A node cached the sum of its shards under a name that did not say which shards. | The campaign paused a node. The audit ledger's digests matched the twin's messages up to the resumption, which cleared the tiles. | `algorithm/test_moved_shards.py` |
| Under a row norm, the mean was off by up to 1e-4, where 1.2e-7 is promised. | Every term was rounded to one fixed unit. | Random inputs with large counts. | `algorithm/test_normed_means.py` |
| A load that an empty correction withdrew stayed in the tiles of a node that was down. | Such a correction was noted as no writer, and compaction removed its only other trace. | By reading. | `engine/test_stale_tiles.py` |
| After a restore, awaited items that were added in another order had each other's entries. | The tiles' history lacked the catalogue. | By reading. | `engine/test_stale_tiles.py` |

The first guess at the first bug was that patched tiles had another digest, which was wrong. Thirty crashes at random steps did not show it either, as its window is short.
Moving the shards whenever a node caches a value of a new name shows it in seconds.

## What was not checked

- The campaign's shards have about 100 rows. Nothing ran at the real size, on a GPU or with zones.
- No fail point lies inside a patch. Kills came up to half a second after a submission, so they hit a patch only by chance.
- Erasures were held to their confirmation, and not timed against their deadlines. No power was cut.

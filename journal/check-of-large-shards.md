# The check of large shards and zones

Release 0.8.0 changed how a node adds up partial sums, how tasks claim memory, how a leader finds files, and which op a correction has. The manual was rewritten too.
This is a model-run check of the promises, independent of that code. Earlier checks had shards of a few hundred rows, and the last one had no zones.

No fault lost a row, changed a bit or brought an erased row back. One promise of the new manual was false without any fault, and is fixed.
One run ended with a finding that lies in the campaign's own limit, which was left as it is.

## The promises

| source | promise | checked by |
| --- | --- | --- |
| The brief | An acknowledged row is on two machines, and a job has exactly the rows before its cutoff. | large, campaign, races |
| The brief | Readers get a whole version that is the same at every site, or an explicit error. | large, campaign, operations |
| The brief | A resumed job gives the result of one without failures. The manual promises the same bits. | large, campaign, repeats |
| The brief | While a site is cut off, jobs wait or are refused. | campaign, stories |
| The brief | No row leaves its site, and the links stay within a job's byte limit. | campaign, which searches other sites' disks for keys, and counts bytes on the links |
| Guarantees | A site of three zones outlasts any one, and may lose another once its status says so. | large, campaign, races |
| Guarantees | Damaged scratch files and power cuts change no result. | repeats, campaign, operations |
| Guarantees | A restore stops jobs and scoring until it is settled, needs its lost erasures again, and shows in later manifests. | campaign, races, stories |
| Loading | A job sees all of a load or none, an id counts once, and a sealed job waits for every site's label. | large, races, operations |
| Loading | A correction keeps the original's op, and undoes no other load. | large, races, stories: **broken for erasures, fixed** |
| Loading | An erased key stays out until it is readmitted, and leaves every disk. | large, races, operations, repeats |
| Loading | A window has exactly its days, and a quarantined row is in no later job. | large, campaign, stories |
| Jobs | Ids, `--renew`, deadlines, cancelling and exit codes work as stated, and the coordinator changes no bit. | campaign, stories |
| Jobs | An open job meets the accuracy contract. A private one is within its stated cost, `mean_noise` and `variance_error`. | large, campaign, operations |
| Reading | "Latest" goes back only for an admin, limits hold versions back, and a site that is cut off still serves. | campaign, operations, stories |
| Scores | Scores are right to 1e-4 of a standard deviation, picks are the best unseen items, and no erased user is scored. | large, races, stories |
| Backup | A backup has all that was acknowledged before it, survives faults and is encrypted. `--verify` mends a damaged store. | large, races, stories |
| Privacy budget | No fault or restore gives exposure back. | campaign |

## The methods

- **Large** is the new `python -m tests.campaign.large`. Sites of nine and six nodes, in three zones each, hold two datasets. One has a window and 30M entries in long rows, about 3M to a shard.
  The other has about 300,000 short rows and 200,000 columns. Each node has 8 MiB, so jobs stream from disk.
  Nodes, leaders and zones are killed, paused, isolated, wiped or given full disks, and whole sites are killed or cut off. One site is wiped and restored.
  The reference folds what the loaders sent with scipy. Each version and each download must have the bits of a job in one process on those rows, and is held against float64 PCA.
- **Campaign**, **races**, **repeats** and **operations** are the [existing campaigns](../docs/guarantees.md#the-fault-campaign), with new seeds.
- **Stories** were 76 commands and comparisons on real nodes, each taken from a sentence of the manual, and one more for the corrected erasure. They are not in the repository.

To see that the new campaign reaches the changed code, three builds were broken on purpose. Each was caught on its first night:

| broken build | what the campaign saw |
| --- | --- |
| A holder forgets its earlier partial sums when it adds more. | The job never converged, and was refused. |
| The index of files misses those that begin before a range. | Versions and scores had other rows. |
| A corrected addition replaces. | A version had other rows. |

## The runs

All ran on one busy machine. "Zones" is `python -m tests.campaign --faults 45 --sites 2 --nodes 6 --zones 3 --disasters 2`.

| run | seed | commit | faults | what was checked | result |
| --- | --- | --- | --- | --- | --- |
| zones, private | 9501 | a64a168 | 61, 6 of zones | 1,509 batches, 16 committed jobs, 5,795 reads, 4 tight caps | **one finding** |
| races, three zones | 9502 | a64a168 | 54, 3 restores | 74 versions, 289 lookups, 84 folders of scores, 85 erasures | kept |
| large, open | 9503 | a64a168 | 26, 11 of zones | 3,266 batches, 6 versions, 390 downloads, 730,755 scored rows; 38 GB read from scratch | kept |
| large, private | 9504 | 101b510 | 37, 8 of zones | 3,285 batches, 6 versions, 464 downloads, 739,277 scored rows; 74 GB read from scratch | kept |
| zones, open, three copies, power loss | 9505 | f90d5c5 | 56, 10 of zones | 1,621 batches, 14 committed jobs, 9,294 reads, 3 tight caps | kept |
| repeats, private, `--damage` | 9506 | 101b510 | 24 | 16 jobs, 37 resumptions, 42 damaged files, 38 caches after erasures | kept |
| operations, private, window, power loss | 9507 | 101b510 | 51 | 4 nights, 4,294 reads, 2,697 ledger lines | kept |
| large, open, `--scale 0.3 --batch-bytes 12000`, 256 MiB a node | 9508 | 101b510 | 31, 15 of zones | 21,220 batches, 6 versions, 323 downloads, 221,372 scored rows | kept |

Run 9503 had at most four faults for each site and night, and its jobs resumed only 8 times. The campaign now spreads six over a longer time, and run 9504's jobs resumed 21 times.
A first try of run 9504 kept its first night. Its checkout was then updated under it, and a restarted node was rightly given no work, for its other arithmetic.

## What was found

**A corrected erasure loaded the users that it listed.** After `ingest gone.csv --op erase --id gdpr`, the command `ingest gone-fixed.csv --id gdpr --correct` succeeded,
replaced the further users' rows, and erased nobody. The manual says that a correction keeps its op, but a site records an erasure as batches, so the correction found no original.
It is now refused. Taking over the op would have been worse: `nightly` always corrects, so a night with the id of an erasure would have erased all of its users.
`inputs/test_erased_keys.py` and `test_commands.py` have both cases.

**With `--day-column`, an id can have only 139 characters,** where the manual said 150. It now says so.

**Run 9501 found a mean too noisy.** One cold job's sums were off by 37.4 in the root mean square, and the campaign allows 37.3. The version had its twin's bits, and its worst mean was within 1.6 times `mean_noise`.
The noise follows the cap on values, which is 9.5 for the campaign's first rows. In this run, additions had given 0.5% of the rows a value of 10, and then the cap can be 11.3.
In one process and without faults, those rows exceed the limit with 2 of 8 secrets, and with 1 of 8 under release 0.7.0. So the product kept its promise, and a long private campaign can report this again.

## What was not checked

- Real machines, GPUs, S3, sites of over nine nodes, and anything near the brief's size. No run had over 22,000 files, and the leader's changes are meant for half a million.
- A node's peak memory. A budget of 8 MiB makes jobs stream, but no process can keep it.
- The proof of epsilon, and the search for rows in messages. `tests/leak` and `privacy/test_release.py` cover those.
- Anomalies, alignment, the readers of file formats, upgrades, pruning by age, and deadlines of hours or days.
- Most fail points. The two runs with zones that set them fired 11 and 3 of 86.

# The check of slow nodes, turns and refunds

After 8391cb7, work moves off slow nodes, jobs take turns for memory, the coordinator has checkpoints, lost scratch files count as damaged, and every site witnesses
what an unfinished job spent. The private solver changed too. This is a model-run check of them together, independent of their code, in two rounds.

No run lost a row, changed a bit or kept an erased row. One private night broke its accuracy bound, three pairs of faults refunded exposure,
and the first fix of those refused a job wrongly. All five are fixed.

## The promises

| source | promise | checked by |
| --- | --- | --- |
| The brief | A job has exactly the acknowledged rows before its cutoff. Readers get whole versions. No job lacks a site, no row leaves, and the cap holds. | campaign, races, operations |
| Guarantees | No fault of a node, link or clock ends a job, and a resumed job has the same bits. | campaign, repeats, slow pairs: **broken once, fixed** |
| Guarantees | Damaged or lost scratch files cost time or the job, and never a bit. | repeats |
| Guarantees | With three zones and three copies, a site outlasts a zone. A greater loss is named in later manifests. | campaign |
| Loading | Erased and expired rows are in no later snapshot. An erasure leaves disks and caches, and a restore does not resume without it. | repeats, races, operations |
| Architecture | A slow node hands over its work and the lead. Jobs that take turns all end. | repeats, slow pairs |
| Exposure | A repeat is free, and a restored site gets nothing back. | repeats, campaign, stories: **broken, fixed** |
| Privacy | The true miss is within `loss` + 1.25 times the cost + 0.1%. | campaign: **broken once, fixed** |

Peak memory, sites of over 16 nodes, the proof of epsilon, the search for rows and the files in `deploy/` were not checked.

## The methods

- **Repeats** are `python -m tests.campaign.repeats`. Jobs of three homes run at once at sites with 2, 16 and 512 MiB a node, while nodes are killed, wiped, paused, throttled to 5% or made to stutter.
  Each version must have the bits of a twin, which has no faults, and gets rows that the test has folded by itself.
  With `--secrets`, sites draw their own noise, and each job is repeated instead. The second round added a window, long rows whose tiles are kept, and a count of each node's tiles after erasures.
- **Slow pairs** made a leader stutter until its site called it slow. During a job and a load, one of the other two nodes was then killed, wiped, isolated, parted or given a full disk.
- **Stories** restored a site that was a message ahead of the others, with a second fault. They were chosen by reading the code against the docs.

Two changes were made on purpose to see the repeats fail. Tiles that ignore erasures were caught on the first night. A coordinator that resumes wrongly was not,
probably because the twin passes through the same checkpoints. `tests/algorithm/test_checkpoints.py` compares with a coordinator that has none.

## The runs

All ran on one busy machine. "Zones" is `python -m tests.campaign --faults 45 --sites 2 --nodes 6 --zones 3 --copies 3`.

| run | seed | commit | faults | what was checked | result |
| --- | --- | --- | --- | --- | --- |
| zones, private, power loss | 8201 | c6d88c1 | 56, 2 disasters | 2,336 batches, 14 committed jobs | kept |
| campaign, private | 8202 | c6d88c1 | 58, 3 disasters | 1,189 batches, 16 jobs | kept |
| repeats, open | 8203 | c6d88c1 | 38 | 18 jobs, 58 resumptions | kept |
| repeats, `--secrets` | 8204 | e2a067c | 39 | 18 jobs, 51 resumptions | kept |
| races | 8205 | e2a067c | 36, 4 restores | 49 versions, 206 lookups, 45 erasures | kept |
| zones, open, power loss | 8206 | 3201dfb | 70, 3 disasters | 2,262 batches, 24 jobs | 2 false findings |
| repeats, private, `--damage` | 8207 | 3201dfb | 48 | 18 jobs, 114 damaged files | kept; one job refused for damage |
| slow pairs, private | | deb27a6 | 7 pairs | 7 jobs | kept |
| zones, private | 8208 | ebb3df4 | 64, 3 disasters | 1,178 batches, 14 jobs | 1 false finding |
| operations, private, window, power loss | 8209 | ebb3df4 | 54 | 6 nights | kept |
| zones, private, with the test mended | 8208 | d98a4dd | 57, 3 disasters | 1,300 batches, 21 jobs | **a night outside its bound** |
| repeats, open | 8210 | 7f1cbb5 | 35 | 24 jobs, 50 caches after erasures | kept |
| repeats, private, `--damage` | 8212 | 002817a | 25 | 20 jobs, 42 caches, 124 damaged files | kept |
| campaign, private, power loss | 8213 | 002817a | 58, 3 disasters | 1,209 batches, 17 jobs | **a job wrongly refused** |
| races, three zones | 8214 | c84e25a | 28, 3 restores | 39 versions, 186 lookups, 60 erasures | kept |
| repeats, `--secrets` | 8215 | c84e25a | 24 | 16 jobs, 50 caches | 15 kept; one refused for the budget |
| campaign, private, `--sites 2 --faults 30` | 8216 | 51848f9 | 57, 3 disasters | 1,514 batches, 16 jobs | kept |
| repeats, private, `--damage` | 8217 | 0bd6f57 | 24 | 16 jobs, 38 caches, 212 damaged files | kept; one job refused for damage |

No run has the changes to the private solver after 0bd6f57.
In run 8215, four datasets had spent 8.69 of one ledger's 10. The repeats report such a refusal as a finding, and do not check its sum as the campaign does.

## What was found

| find | cause | fix | test, under `tests/` |
| --- | --- | --- | --- |
| A night missed 3.45% where its bound was 2.83%. In one process, 4 of 6 secrets did the same. | It had a fifth of the usual exposure. Its cost stayed near its parent's, though many rows had changed. | 8b50f99 | `privacy/test_changed_rows.py` |
| A restored site joined a job again with other rows, and paid for one of its two first messages. | A job that commits has no receipts. | 9d08682 | `exposure/test_refunds.py` |
| A restored home paid nothing for a message, if its clocks had been ahead. | Wall clocks decided whether the loss was later than the job. | 9d08682 | the same |
| Nor did a site that was lost together with the home. | The job's age was lost too. | 9d08682 | the same |
| A site with a settled loss refused a later job as forgotten, and was charged 36 nights' exposure. | Its clocks were behind at the submission. A story showed it, and run 8213 met it by itself. | c84e25a | `exposure/test_forgotten_jobs.py` |

After 8b50f99, that night's bound is 5.2 to 6.2% for a true miss of 3.5 to 3.7%, in six secrets.
By the code, a site that is not the home still compares wall clocks once, when it hears of a job. No story aimed at what is left of that.

## Where the checks were wrong

- **The campaign dated a disaster too early.** It took the time, and then waited up to 15 s for nodes that another fault held. Jobs in that wait had all the rows, and were blamed for naming no loss.
  It now takes the time when the disks go. With that time, the record of run 8206 has no finding. In run 8208, the blamed job's cut also has the batch.
- **The campaign lacked the words of the new refusal** of a forgotten job. It accepts them only for a job that overlaps a disaster, so run 8213's finding still is one.
- **Two runs of seed 8210 failed through the test's own model.** It took a window for N days and not N + 1, let `replace` reach other days, and added up tiles that two nodes both had.

## The changed tests

Changed and removed tests were read as differences from 8391cb7, up to 51848f9. Most are stricter: the limits on variances, quiet nights and unused items are back, and `privacy/conftest.py` is gone.

| under `tests/` | verdict |
| --- | --- |
| `border`, `jobs`, `page`, `leak`, `exposure`, `scores`, `scenarios`, `kernels` | As strict or stricter. |
| `engine/test_stragglers.py` | Weaker, with reason. No test has a steadily slow real process, since a busy machine hides it. The repeats have one. |
| `campaign/validators.py` | Stricter for each variance. **Their sum lost its fixed limit in jobs with little exposure,** and got one of 10% back. It was 3%, with an allowance of 10% for a known bug. |
| `privacy/test_departures.py` | **Weaker.** Items that leave get 10 nights for one, and an erased club's trace gets 45. The documented pace at nights 12 and 38 was not asserted, and now is. |
| `privacy/test_ratings.py` | **Weaker.** The share of resolved items, now 0.049 for 0.15, was dropped, and true cosines got a floor. Both checks are back as expected failures. "Faint" now reaches to 0.5, for 0.4. |
| `privacy/test_trends.py` | **Weaker.** That a night without spare exposure pays nothing for a weak trend became an expected failure. |

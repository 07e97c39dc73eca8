# The check of declared loads

Loads, erasures, backups, zones, scores and the private solver all changed after 23cf76c, and each had been tested alone. This is a model-run check of them
together, independent of their code. Random races under faults found no wrong row. Stories that were aimed at the seams found eight faults, which are fixed,
and the campaign with two private sites found one that is open.

## The promises

| source | promise | checked by |
| --- | --- | --- |
| The brief | An acknowledged row is on two machines, and a job has exactly the rows before its cutoff. | races, campaign, stories |
| The brief | Readers get whole versions. A resumed job has the same bits. No job lacks a site. No row leaves, and the cap holds. | campaign, twins |
| Loading | A job sees all of a load or none. An id counts once. A correction undoes only its own load, and a full load only older rows. | races, upgrades |
| Loading | A label does not count while a load for it is open. | stories |
| Loading | An erased key stays out of every load until it is readmitted, and leaves every disk. | races, upgrades, stories |
| Backup | A backup has all that was acknowledged before it. A restore refuses old loaders, and does not resume while an erasure is missing. | races, stories |
| Scores | Scores and lookups are those of the rows, have no erased key, and wait while a loss is open. | races, stories |
| Deployment | With three zones a site outlasts any one, and with three copies any two disks. | races, campaign |
| Guarantees | A dataset is deleted only with every site. | `campaign.sites`, stories |
| Exposure | Neither exposure nor epsilon falls with a fault or a restore. | twins, campaign |
| Privacy | The true miss is within `loss` + 1.25 times the cost + 0.1%. | campaign: **broken** |

The proof of epsilon, the search for rows, S3, picks, anomalies and quarantines under a restore were not checked here.

## The methods

- **Races** are `python -m tests.campaign.races`. Up to five changes, jobs and scoring runs go at once in each of two datasets, one with a window, beside backups.
  Loads stay open across rounds, and loaders die. Nodes, leaders and zones are killed, paused, cut off, wiped or given old disks, also during restores.
  A plain dictionary applies the changes in the order of their receipts. Each lookup of all 120 keys, folder of scores and version is held against it, and against float64 PCA.
- **Upgrades** had 23cf76c write random loads, corrections and erasures into five datasets. The new code then reran, corrected and loaded them, against the same dictionary.
- **Twins** ran six private jobs on two datasets at three sites, with and without faults. Each site was then restored from a backup that lacked its last three jobs.
- **Stories** are single cases on real nodes, chosen by reading the docs against the code and against the tests that were removed.

Only the races are in the repository. To see whether they can fail, four builds were broken on purpose: an erasure that leaves staged batches, a correction that retires nothing,
a full load that drops newer rows, and a restore that asks for no erasure. Each was caught in its first run.

## The runs

All ran on one busy machine. A campaign's command is `python -m tests.campaign` with the options shown.

| run | commit | faults | what was checked | result |
| --- | --- | --- | --- | --- |
| races, seed 1, an earlier form | 4cb588d | 23, 2 restores | 192 changes, 36 versions, 154 lookups, 28 folders | kept |
| races, seed 3, zones | d682523 | 72, 4 restores | 331 changes, 78 versions, 310 lookups, 82 folders | kept |
| races, seed 4 | 3b55e4f | 53, 4 restores | 365 changes, 80 versions, 352 lookups, 99 folders | kept |
| races, seed 6, zones | 144e646 | 66, 4 restores | 384 changes, 83 versions, 348 lookups, 88 folders | kept |
| 8 upgrades | 4cb588d | | 317 old changes, 80 versions, 280 lookups | kept |
| 3 upgrades | 144e646 | | 103 old changes, 30 versions, 105 lookups | kept |
| twins, the former solver | d07169c | 14, 3 restores | 6 jobs, 30 readings of exposure | same bits, none fell |
| twins, `epsilon = 400` | 2ae49eb | 20, 3 restores | the same, and of epsilon | same bits, none fell |
| twins, with erasures and rows over the bound | 9551b6b | 30, 3 restores | the same | same bits, none fell |
| the same, another seed | 07f015e | 16, 3 restores | the same | same bits, none fell |
| `--sites 2 --nodes 6 --zones 3 --policy open --seed 7101` | 4cb588d | 51, 2 disasters | 889 batches, 19 committed jobs | kept |
| the same with `--copies 3 --power-loss --seed 7105` | 3e8d71d | 78, 2 disasters | 1,623 batches, 17 committed jobs | kept |
| `--policy private --seed 7106` | 2ae49eb | 62, 2 disasters | 1,317 batches, 15 committed jobs | kept |
| `--faults 40 --sites 2 --nodes 6 --zones 3 --policy private --disasters 2 --seed 7107` | 144e646 | 50, 2 disasters | 1,123 batches, 21 committed jobs | **9 findings** |
| `.operations --window --power-loss --policy open --seed 7104` | d682523 | 212 | 22 nights | kept |
| `.loaders --seed 7102` | 4cb588d | 210 | 18 nights | kept |
| `.sites --steps 12 --seed 7103` | d07169c | | 808 rows, 27 versions | kept |
| `.loaders --window --faults 40 --seed 7108` | 30b23f8 | 59 | 5 nights | kept |
| `.sites --steps 10 --seed 7109` | 30b23f8 | | 936 rows, 29 versions | kept |

Two more runs of the races did not end. Seed 2 was stopped when it met the repeated beginning below. The first run of seed 3 took a right refusal, of loaders that had outlived a restore, for a wrong one.

## What is open

**With two private sites, the campaign failed on 144e646, and passed once the [variances](private-variances.md) were measured, under [new limits](changed-tests.md#tests-that-changed-with-measured-variances) for those.**
No fault is the cause: every version has its twin's bits and the right number of rows.

- Two versions with k = 56 miss 59.8% and 56.3% of the variance, and report costs of 45.0% and 41.8%, which is past the bound.
  `test_high_costs.py` showed it in one process. Since 064e823 that case is just within its bound, and `tests/known/test_fresh_jobs.py` has others that are not.
- The means of three cold jobs have 12% more noise than the campaign allows. Their `mean_noise` says so truly.
- In four noisy nights the variances' sum is 3.1 to 5.4% off, where 3% is allowed.

The new solver is also less accurate on those rows, 4,500 at each of two sites, under the same allowance. Its noise now covers a row's largest value in full, so an allowance buys more privacy than it did.

| allowance, at k = 56 | true miss at 23cf76c | at 144e646 (its cost) | at 07f015e (its cost) |
| --- | --- | --- | --- |
| 3, as for a first job; 2 draws | 5.4% | 12.4 to 12.6% (14%) | 24.2 to 24.3% (22 to 23%) |
| 0.265, as for a much later cold job; 2 or 3 draws | 17.0 to 17.6% | 74 to 77% (59 to 61%) | 75 to 99.7% (61 to 100%) |

So 064e823 doubled a first job's miss on these rows.

## What was found and fixed

Each story was run again after its fix. The last one's fix was only read.

| find | cause | fix |
| --- | --- | --- |
| A load was acknowledged with 15 of its 18 batches on one machine. | A holder had died since they were staged, and the commit asked only for one copy. | e67b59a |
| A job that waited for a label lacked an open load, and had 20 rows of 120. | Any load's seal overruled every other's hold. | e428369 |
| Such a job saw half of a corrected history: 120 rows, where 40 or 200 are right. | Only the last day of a `--day-column` load carried the label. | 860112b |
| `nightly` without files sealed half of a history. | The same. | 860112b |
| A night that was run again with `--day-column` counted twice. | The two forms have different ids. | 860112b |
| A lone site resumed from an older backup without a newer dataset's erasures. | They went by the dataset's id, which was new. | 144e646 |
| A wiped site resumed after one of two erasures was sent twice. | Repeats were counted. | 2eac496 |
| `site restore` restored nothing. | The wiped site's nightly backup was the newest. | 68b88fd |
| An overtaken correction repeated its beginning for a minute before it failed. That only cost time. | Its error was one that clients retry. | fdfb02f |

Two more became sentences in the docs. An unknown item is added to the catalogue even if only an erased user has it. And a restored site lists a load whose later correction it has lost.

The races could not have found the first two: they stay within what a site can lose, and use no labels. The second came from the list of removed tests.

These stories held: erasures after a second restore, with the only witness down or itself restored, and after a restore in place while cut off; a restore to before a dataset's deletion;
scores of a version whose user was erased and readmitted; and 23cf76c's client, whose loads are refused and whose batches leave erased keys out.

## The changed tests

Changed files were read as differences from 23cf76c. Removed files were compared with their replacements by the names of their cases, and read where one had no match.

| under `tests/` | verdict |
| --- | --- |
| `rows`, `stored`, `client`, `scenarios`, `exposure/test_books.py`, the scratch files' tests in `engine` | As strict for the new rules. |
| `inputs` | **Weaker, restored.** That another load does not seal a held label had no replacement, and was no longer true. |
| `jobs` | **Weaker, restored.** No case was left of a site that is away while a dataset without an id is deleted. It passes, and is back. |
| `campaign`: workload, admin, twin, loaders | As strict. Erasures now take keys that later batches send again, and those must stay out. |
| `exposure/test_twins.py` | A smaller promise, which the docs state: rows that are loaded again under a later day lose their exposure with the window. |
| `campaign/validators.py` | **Weaker.** A private variance had to be within 1%, and now within the version's own `variance_error`. In one run that was 14 to 320%, and 14 of 15 versions were over 1% off, by up to 4.2%. Only the 3% on their sum binds. |
| `campaign/night_validators.py` | Weaker, with reason: a site that has lost its renewals may be over its limit. |
| `privacy` | **Weaker.** Variances went from 1% to 10%, the total variance from 0.2% to 2.5%, and limits on ratings and on quiet nights' exposure rose. Twenty cases are expected failures, most of which passed before. One is of the trace of erased users on rare items. |
| `privacy/test_price.py` | **Weaker, partly restored.** `assert_honest` skipped most of its check, and makes it again. A trend's cost may now be overstated. |
| `privacy/test_hidden_rows.py` | **Weaker.** Nights beside small sites spend 0.058, and pass only since the limit went from 0.05 to 0.1. |
| `algorithm/sweep.py` | Stricter where `variance_error` is stated. **No variance is checked** where it is null. |
| `algorithm/test_lasting.py`, `engine/test_lasting.py` | As strict, but with a row bound above every row. The last two runs of the twins had rows over it. |
| `algorithm/test_{crashes,attempts}.py`, `leak/test_single_rows.py` | As strict, for the messages that remain. |

Every private check now compares with the bounded rows, and takes the version's own `row_bound` on trust.

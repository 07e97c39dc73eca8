# A loader that declares, and infers nothing

## The problem

Up to 0.4.0, `ingest` tried to find out by itself whether its lines were new, and how old they were. It sampled the lines of every addition,
hashed the starts and paths of files, read file times and Delta logs, and read its input up to three more times. Its body had 103 lines and 70 branches.
Lines were still doubled and erased users still came back, with exit code 0:

- With the documented cron line, a user who was erased today was back tonight, from a file that had been written before the erasure.
- So was one after a Delta table's `REORG`, after 1,000 commits, or from any copy of an export that the site had not seen.
- Sound loads were refused too: a day that resembled an earlier one, or a shallow clone of a table.

[Each](bug-copied-files-undid-erasures.md) [fix](bug-added-among-many.md) had added a kind of evidence, and had ended with cases that no evidence can settle.
A copy of an old export has the same bytes and times as a new export with a returning user.

## The rule

The caller declares both facts. An id says whether lines are new, and a readmission says from which day a user's lines are.
[The site's side](declared-loads.md) commits a load at once, so the loader has three steps: begin, stage what is missing, and commit.
If an erasure has dropped a staged batch meanwhile, the commit names it, and the loader sends it again, up to eight times.

The body of `ingest` now has 28 lines and 2 branches. Six modules of 503 lines are gone, and `loading.py`, `staging.py` and `fingerprint.py` lost about 270 more.

| considered | why not |
| --- | --- |
| Keep the samples as a warning | A scheduler reads no warnings, and the code would stay. |
| Let an addition without an id take its fingerprint as one | Two equal days would count once, and a grown log twice. Refusing costs one option. |
| Let a rerun bring in a user who was readmitted after the first run | The same id and lines would then change rows, and could undo a later load. |
| Stage `--op erase` like any load | No key should wait for the others. Each batch is an erasure, and a rerun under its id finds them. |
| Send the batch with the longest row first, as before | That kept a load from stopping half saved. Now nothing is saved before the commit. |

## Splitting by the store's hash

A site must know which staged batch has a key, so batches are now ranges of the hash that rows are stored under. The loader had used its own.

| option | result |
| --- | --- |
| Call the nodes' kernel | Every `ingest` would import numba. Not built. |
| Use the store's hash for the fingerprint too | A rerun after the upgrade would have other content than its first run. Not built. |
| **Compute both in numpy, through one loop** | Chosen. The second hash costs 0.17 to 0.27 CPU s of the loader's 10, for 20M lines. A test compares it with the kernel. |

## Speed

`python -m benchmarks.loading --lines 2e7` loads a Parquet file of scattered lines with text keys into three nodes. Old and new ran in turns, three
times each, on 32 AMD EPYC cores at a load of about 50. So wall times are rough.

| load | code | wall s | loader's CPU s | nodes' CPU s |
| --- | --- | --- | --- | --- |
| `replace` | 0.4.0 | 5.28, 5.02, 4.66 | 10.4, 11.1, 11.0 | 7.8, 8.1, 7.8 |
| | now | 4.61, 4.70, 4.10 | 9.9, 11.1, 11.1 | 4.6, 5.2, 4.6 |
| `add` | 0.4.0 | 5.29, 5.15, 5.00 | 10.4, 11.9, 11.7 | 7.1, 7.8, 8.0 |
| | now | 4.87, 4.93, 3.65 | 10.6, 11.4, 9.6 | 4.6, 5.2, 4.4 |
| after an erasure | 0.4.0 | 5.51, 4.54, 4.71 | 11.1, 10.0, 10.4 | 7.8, 8.0, 8.9 |
| | now | 4.60, 5.10, 3.58 | 10.1, 11.6, 9.6 | 5.3, 5.5, 4.9 |

The loader's time is the same within the noise: reading and sorting are nearly all of it. I had expected the gain there, from the deleted samples.
It is at the nodes, which take a third less. Files of one load no longer overlap, which may spare them merging, but I did not trace it.
A program's batches (`benchmarks.rows --entries 3e8 --nodes 2 --threads 2 --shards 4 --loaders 6 --nights 1`) went at 137, 113 and 101M entries a second
before, and at 149, 166 and 127M now.

## Checks

`tests/inputs/test_random_loaders.py` holds the real loader and three nodes against plain lists and dictionaries. Loads, reruns, corrections, batches,
erasures, readmissions, crashes, lost disks, backups and restores come at random, also in the middle of a load, and the rows are compared after every step.
The books also say when a load must be refused, and when it must not be.

Six mistakes were planted to test the test. At first two passed it: reruns always split where their first run had, and full loads seldom met another writer.
It now varies both, and its default seeds catch five. The sixth, a missing check of `--as-of` at the commit, fails `test_overlaps.py`.

`tests/scenarios/test_fortnight.py` runs 14 nights on three real sites, with a killed loader, corrections, erasures, returning users and a restore.
Every version had exactly its rows and entries, and missed at most 0.063% of the variance. One run under `private` kept every reported bound too.

## Wrong guesses

- **With atomic loads, any commit may seal its label.** That holds for one feed. With two, the first to commit sealed the night without the other,
  which 0.4.0 had prevented. I had dropped that test as one of half-done loads. An independent, model-run check found it, and the test is back.
- **The last day of a history can carry its seal.** A job then saw half of a correction, and a night without files sealed half of a history.
  Giving the seal to the last changed day would need every day's fingerprint first, and so all days sorted twice. A load without rows now holds the label.
- **A site that is not ready for a day ahead means a mistyped day.** A restored site is not ready either, and its message was replaced. The loader now looks at the cause.

## Limits

- The same lines under a new id are added again. Only the caller can know whether they happened twice.
- A readmission lets in all of a user's lines in the loads from its day on. If those files still have old lines, nothing in them says so.
- An unknown item is awaited at its site even if only an erased user's lines have it. It is [no longer added](bug-an-erased-user-s-item.md).
- A history commits day by day, since a load has one day. A job that does not wait for its seal may see some days only.

# Whether a job fits

## The problem

A job that was too large for its disks filled them, waited, and tried again until its deadline. `job plan` gave the bytes that would spill, but knew no disk.
It also took a site's size from the stored bound, which counts a user once for each day and batch. For a window of 90 days that can be 30 times the rows,
so a refusal could not rest on it.

## The size of the rows

| option | why not |
| --- | --- |
| The stored bound. | Far too high for windows. It is free, though, so a job whose bound fits is admitted at once. |
| The last job's size. | A first job has none, and that is the one most likely not to fit. |
| Stop once the first shards show that the rest will not fit. | Exact, but a dry run cannot do it. |
| **Fold a sample by key hash.** | Chosen. It reads pieces of 2M entries until it has 1,024 rows, and at most 64 pieces. |

Other sites see the result, so the sample's counts are rounded to a quarter of an octave, like a `Capacity`. The type of the values is that of the median of at least 15 groups of entries.

## What a job keeps

These are the peaks of one site's cache, with three sites in one process and k = 32. Entries include any copy by column.
The rest is in bytes for each of the job's directions, divided by the rows of the tall matrix and by the columns of the others.

| one site's rows | bytes | open, cold | open, warm | private, cold | private, warm |
| --- | --- | --- | --- | --- | --- |
| tall: 33,000 x 3,000, 1M ones | an entry | 2.8 | 2.8 | 2.9 | 2.9 |
| | a row and direction | 30 | 21 | 39 | 21 |
| wide: 16,000 x 100,000, 1.4M counts | an entry | 10 | 10 | 12 | 11 |
| | a column and direction | 19 | 16 | 41 | 13 |
| crowded: 9,800 x 40,000, 4.8M counts under `log1p` | an entry | 1.5 | 1.5 | 1.6 | 1.6 |
| | a column and direction | 27 | 18 | 52 | 24 |

Before one copy of the raw counts served both products, the last matrix took 12 to 14 bytes an entry. The tall one's strips are narrower than a tile, so it still has two copies.

The rounds decide much of the dense part, and nobody knows them beforehand. One figure would either refuse jobs that fit or mean nothing. So the model has two:
a usual one, which the plan shows, and a least one, by which a job is refused. The least has 0.8 of the sampled entries, no tallies, no messages,
and 8 bytes a row and 4 a column for each direction. [That was later lowered](cost-model.md#the-footprint). `tests/jobs/test_footprint.py` checks on twelve other jobs that the least is below the true peak.

## Memory

`memory_bytes` has always been a budget that a node passes if one task needs more, and jobs with a budget of 1 MB run. Refusing those would gain nobody anything.
So the plan only warns of that, and a job is refused where the node would be killed: at its machine's memory, or its cgroup's limit.

## A full disk is not a job that cannot fit

A job already leaves out a node whose disk fails. So it is refused only if no set of the roomiest nodes could hold it. A node that is down counts as the roomiest,
since a fault may cost time, but should not cost the job. Other jobs' scratch files count as free, as they will go.

## The rules in full

| resource | a node needs | the job is refused if |
| --- | --- | --- |
| memory | its libraries, 32 bytes for each column (160 in a private job), the matrices below, and room for one task | that exceeds the machine's memory or its cgroup's limit |
| `memory_bytes` | the same, with matrices that grow with k squared: about 0.3 GB at k = 200, 0.7 GB at 400, and 1.3 to 1.6 GB at 800 | that exceeds the budget |
| disk | its share of the scratch files, the job's messages and the version | even the lowest estimate exceeds the free space, counting present scratch files as free |

Everything else spills to disk once the node's `memory_bytes` are used up. The plan warns if only
the lowest estimate fits the disk. No node can keep a budget of under 200 MB, so such a budget
refuses only a large k, and the plan warns of it. A job is not
refused if it would fit without the site's fullest nodes. If a disk does fill up, the node deletes the job's scratch files, and its work moves to
the other nodes or waits for disk space. [A job that twice fills every disk is refused](bug-job-filled-the-disks.md).

The figures are [estimated](job-footprint.md) from a sample of the site's rows. Unless a
similar job has run, they leave room for twice an open job's usual messages. They do not cover
the checkpoint of a job that takes eight rounds or more. In
Python, the result of `jobs.plan(request)` has the verdict in `fits`, and each site's figures in
`footprints`.

A forecast's messages normally include three passes over the rows. They include none, and the forecast has
a far wider range, if the job has over 8M loadings (columns times k), or a limit on `epsilon`.
The forecast is listed as a cancelled job, and uses no version number.

# How rows are stored

## The problem

A job needs a site's rows as they were at a cutoff, cut into shards by key hash, with the same bits
whatever the batching. Loads go on meanwhile, a site may hear of a job hours late, and a hundred nights of
corrections must not slow the hundred and first. The size to plan for was 700M entries and 7M rows a site, on
8 nodes of 2 GiB each.

## Options

Only the last was built. The others were ruled out on paper.

| option | why not |
| --- | --- |
| Split each batch by shard and keep shards on fixed nodes | A receipt would need an fsync on every node, so one dead node stops loading. The shard count is not known until the job. |
| Keep batches as sent, and shuffle at job time | The sort lands on the job's clock, every night, for all nights so far. |
| Compact to one base snapshot | Compaction could not pass a cut in use, or a cutoff that a late job may still ask for. Thousands of small batches would stay as files for that long. |
| Sort each batch by key hash at ingest, and stamp each row version with its receipt's time | Chosen. |

A shard is then one byte range of each file. Any set of files can be joined at any time, because versions keep
their stamps. Folding versions is a separate decision, made in the site log, which spares the cuts in use.

## Sums

`add` batches make a value a sum, and a float sum depends on its grouping, which compaction changes. Sorting the terms
would mean keeping them all. So stored rows keep each sum exactly, as a few float64 terms (one, for counts), and a shard
rounds once. Tests compare with `math.fsum` over random batchings.

## Deleting safely

A copy is written before the log names it. Deleting unnamed files by age would lose rows if a paused writer woke and got its
receipt. Instead a copy's name carries the log's epoch, the log rejects copies more than one epoch old, and a node deletes only
what the log can no longer accept. No clock is involved in the safety of it.

## Measurements

`python -m benchmarks.rows --entries 7e8 --nodes 8 --shards 128`, two threads a node, all on one 32-core machine that other
work kept at a load of 45 to 100. The times are therefore pessimistic and noisy, and the versions were not run alternately.

| version | 128 shards from 353 batch files | from compacted files | largest node |
| --- | --- | --- | --- |
| Python reads, CRC-32 a page | 11.6 to 13.6 s | 2.1 s | 1,593 MiB |
| one compiled call reads and checks all ranges | 2.9 to 5.1 s | 1.2 s | 1,422 MiB |
| and one malloc arena, with buffers sized exactly | 3.4 to 6.6 s | 1.4 s | 497 MiB |

- The first version made 90,000 small reads, each of which released the GIL about seven times. That is the likely reason
  for the gap to compacted files; it was not profiled, but removing those releases closed most of it.
- About half of the memory was glibc's per-thread arenas keeping freed buffers: at 130M entries, a fixed mmap threshold alone took
  the largest node from 808 to 361 MiB. Over-allocating on the grounds that untouched pages are free stops being true once a heap reuses them.
- Ingest ran at 16 to 29M entries a second. Rows whose entries arrive unsorted cost 180 ms a 2M-entry batch instead of 39.
- With `--nights 100 --batch-entries 500000` (30M entries, a tenth replaced each night, nights back to back), shards took 0.2 s
  on the first night and 0.37 to 0.43 s on nights 25 to 100, while compaction ran. Stored bytes stayed under three times one snapshot.

## A wrong first rule for erasure

Each erasure first started a rewrite at half of its deadline. One erasure a minute would then have kept the site rewriting
for ever. Now one that has used three quarters of its time takes along all that have used half, so the default deadline costs at most four rewrites a day.

## Counting changed rows (removed)

0.1.0 refused a snapshot that differed from an earlier one in 1 to 9 rows. A hash a row would have taken 56 MB a snapshot, so it kept
four tables of 512 sums, in 8 KiB of the site log, which could only undercount. It refused ordinary quiet nights, and noise replaced it.

## When both copies are lost

A retry used to find its receipt and store nothing, so the dataset stayed blocked for good.

| option | outcome |
| --- | --- |
| Drop the lost file | Older versions show through, erased ones included, and a version silently lacks rows. Rejected. |
| Rewrite a batch's own file when its bytes come again | Built. The receipt has the digest. It first matched by id only; a loader that sent everything under new ids then stayed blocked, so it matches by content. |
| Patch only the lost range of a merged file | Needs a file for each batch and lost range, and sums would count twice. Rejected on paper. |
| Hold the resent batches, and swap them for every merged file of their period | Built. It is exact, since they get their old stamps. It is not offered after a finished erasure, whose rows it would put back on disk. |
| A full load | Built. It needs no old file, so it always works. |

## Full disks

An erasure is a batch and a log entry, and both need room. A floor on free space would not hold against other programs, so each node
keeps an allocated file and deletes it when an erasure finds the disk full. On three full 24 MB tmpfs mounts, a seal failed and
three erasures were accepted in 0.1 s. Their rewrite ran once there was room: it needs up to a whole copy, which no reserve can hold.

## Windows

A day in each record would need a rewrite to drop it, and sums across days could never be folded. So days have separate files, and a
shard adds them up. That makes `replace` mean "this day's part", which is also what reloading a day needs.

Ending the window at the newest day loaded would let one mistyped year delete everything, and a quiet site keep old days for ever.
So a job's submission time ends it, which is the same at every site. Deleting waits for a majority of the site's clocks.

# `farspan fit` without nodes

**Problem.** On Gowalla at k = 64, the whole command took 9 to 14 s, and 29 to 41 s with an empty kernel cache.
scikit-learn takes about 2. The goal was one process, the cluster's bits, and no more time than scikit-learn.
The first two are met, and the third is not.

The same bits need the whole distributed method: six local SVDs, and every message coded and decoded. On one
core that is about 3 s of kernels and 2 s of Python. So only many cores can meet the goal.

## Result

Whole commands in seconds, k = 64, six sites, on 32 idle Zen 3 vCPUs. The two commits took turns, three times.

| data | 040411f | one process | `--workers 6` | scikit-learn, at its best thread count |
| --- | --- | --- | --- | --- |
| Gowalla | 9.3 to 10.3 | 4.0 to 4.3 | 2.5 to 2.8 | 2.1 to 2.3 |
| CiteULike-a | not run | 3.3 to 3.7 | 2.3 to 2.7 | 1.6 to 2.1 |
| Zipf 400k x 100k | 9.1 to 9.5 with `--wan none` | 8.5 to 9.5 | 5.2 to 5.7 | not run |
| Gowalla, empty cache, one run | 29.2 | 11.5 | | |

On a second such machine, one process took 4.0 to 5.6 s on Gowalla and 8.2 to 13.2 s on the Zipf rows.
With `--wan none`, Gowalla fell from 5.9 to 6.7 s to 4.9 to 5.0, and the Zipf rows to 7.4 to 7.9 s. Their job
itself hardly moved: 3.3 to 3.4 s, against 3.4 to 3.6.

## The interpreter's lock

The first version put all sites on one event loop and 32 threads. Its job took 11 s on a busy machine, where the same
work took 4.7 s with no threads at all. numpy and the kernels give up the GIL for any array past 500 values, and
Gowalla's job did so 83,000 times. In a loop of small products, a call took 0.8 µs on one thread and 20 µs on each of
eight. Pinned to one core, eight threads took 1.6 µs. So the cost is the interpreter's move between cores. Keeping the
idle vCPUs awake did not help.

| attempt, idle machine, one run each | Gowalla's job, s | Zipf's job, s |
| --- | --- | --- |
| No threads | 5.5 | 17.1 |
| Three plain threads | 4.4 | |
| A lock that threads hold for all their Python, and give up only at long kernels | 5.2 | 16.3 |
| Greenlets on one thread, with only kernels of over 0.5 ms (Zipf: 0.3) on others | 3.9 | 10.6 |
| Python's threads pinned to one core, and long kernels on the rest | 4.1 | |

None repaid its machinery, since a thread that leaves a kernel still needs the GIL. The trials are in no commit on the
main line. What was kept cuts the hand-offs themselves:

| change | hand-offs |
| --- | --- |
| At first | 83,000 |
| The codec's table kernels keep the GIL, and its small zeros come from `bytearray`; 6 strips for 11 | 43,000 |
| Each strip's scales and centre are kept, and a decision's matrices are unpacked once | 34,000 |

These were counted, not timed one by one. The rest is a long tail. More threads still lose: Gowalla's job took a median
of 3.4 s on 4, 3.5 on 6, and 4.2 on 9 or 14. So the default grows with the root of the job's size.

`--workers` forks after reading, and joins sites in different processes by socket pairs. It halves the job's time.
It is off by default because the command is meant to be one process. Sharing what all sites compute alike, such as
decoded steps and forecasts, was not built; on paper it saves a sixth of the hand-offs.

## Starting

- **Rows** go from the sorted load straight to CSR shards. Going through segments would have needed 18 s of compiling.
  `tests/sim/test_local_rows.py` holds the two ways to the same shards.
- **numba** imports its whole compiler, and `scipy.linalg`, before it loads a cached kernel. Our cache skips that.
- **An empty cache** is filled by small tasks on up to 12 processes, and for `fit` only with the job's width and layout.
  The slowest kernel, the 16-bit dense product, takes 3.7 s by itself.
- **With nodes,** their parent process loads its code while the files are read.

## Huge pages

Page faults were a fifth of the nodes' CPU time. Putting the heap on huge pages (39cb6d0) cut them from 1.0M to 0.2M
on the Zipf rows. On the idle machine, system time fell from 18 to 20 s to 13 to 14 s, but the command took 7.4 to 7.9 s
against 6.9 to 7.9. On a busy one, system time rose from 19 to 20 s to 26 to 30 s. It was taken out again.

# Real nodes at every documented limit

`python -m benchmarks.limits` takes one limit at a time, while another client saves a row five times a second. With `--kill`, a node dies in each step.
A case fails if an event loop computes for over 0.5 s, a leader changes without a fault, a job passes `memory_bytes`, or an acknowledged row is missing.

Each figure is from one run, on a shared machine with 32 cores and a load of 50 to 300. So the seconds say little. A hold counts only the loop's own CPU time.
Memory is a process's peak resident size. No cgroup enforced it.

## Sizes

| case | size | result |
| --- | --- | --- |
| `datasets` | 1,000 datasets and models at four sites | No hold. `status` took 3 s. The erasure from all was stopped before it ended. |
| `ledger` | 1,000 open loads, 10,000 quarantines | Right. |
| `window` | 3,660 days | No hold in the loads, the correction or a job. An erasure of a key that is in every day had not been rewritten when the run was stopped. |
| `commit` | 135,000 batches in one commit | **Missed:** a hold of 1.0 s, and 1.5 s in a job on those batches. No leader changed. |
| `erasure` | 20M keys | Right, in 32 s. Before, 115 s, a hold of 1.7 s and two changes of leader. |
| `batches` | The most rows, the longest keys, rows of 3M values and of 14M ones | All were saved. **A job on such rows [is wrong or refused](../docs/known-issues.md).** |
| `connections` | A tenth over the limit | Right: 4,093 were served, and 412 refused by name. |

## Jobs

Peaks are in MiB, for a cold job and for the night after it.

| case | size | `memory_bytes` | peaks |
| --- | --- | ---: | --- |
| `tall` | 500,000 short rows, k = 200, private | 1,024 | 875, 924 |
| `tall_open` | The same, open | 1,024 | 935, 906. Before, 1,761. |
| `wide` | 8M columns, half the limit | 1,622 | 1,338, 1,473 |
| `wide_weighted` | 16M columns | 2,904 | 2,580, 2,722 |
| `large_k` | k = 614 | 4,096 | 2,712 |
| `tightest` | 250,000 rows, k = 200 | 368 | 323, 310 |
| `tightest` | The same, open, in six rounds | 482 | **627, 635.** The plan had warned, and expected 610. |
| `tightest` | 4M columns | 793 | 770, 768 |
| `tightest` | k = 400 | 635 | 602, 566 |
| `tightest` | k = 1,024, in four rounds | 2,704 | 2,299. The night was stopped. |

At k = 400, the cold job first took 715 MiB. `denoise.ritz` had about ten matrices of the basis's size alive at once, and now works in place.

With `--kill`, `erasure`, `commit`, `tall` and `wide` were right at a tenth of their sizes. The other cases have not run with it, and `widest` has not run at all.

The least budget is only a bound for refusing. An open job of few rounds took 485 MiB where one of many took 635, and a plan cannot tell them apart. So it refuses by the first, and warns by the second.

## In CI

The short forms count work, and read no clock. `tests/limits/test_growth.py` requires that work grows in line with the size. `test_pieces.py` and `test_room.py` bound what a task holds.
`test_one_past.py` asks for one more than each limit, and `test_benchmark.py` runs small forms of these cases on real nodes.

# A site's whole share under the default policy

## The question

How long do a private cold job and two nights take at k = 200 on one site's whole share, 6.7M x 8M at 1% fill, where does the time go, and what does the loss of the leader add?
[The share](whole-share.md) has run only under `open`. It is a sixth of the whole matrix.

No smaller cluster answers it. The rows and their tiles take over 2 TB, and each machine has 32 GB of disk.

## The plan

The large run has not been made. These needs are from the planner's model, with the private solver of 0.11.0.

| node | cold job: scratch, all disk | night |
| --- | --- | --- |
| large site, 129 machines of 2 cores and a budget of 5.8 GB; `open`, for comparison | 3.0, 3.1 GB | 2.9, 3.0 |
| the same, `private` | 4.3, 4.7 | 3.9, 4.1 |
| small site, 4 machines of 2 cores and 5.8 GB | 7.4, 18.0 | 2.8, 7.5 |
| small site, 4 machines of 4 cores and 11 GB | 3.1, 13.7 | 0, 4.7 |

**The disks are the risk.** An open night left as little as 1.0 GB of a second disk's 8 GB free, and a private one should need 1 GB more. Scratch files become tiles by a rename, so they cannot lie on different disks.
So the large site should have about 144 machines, and the small sites need the larger ones. With a driver that makes 370 cores, which 400 core-hours hold for 65 minutes.

```sh
M="python benchmarks/machines.py" R="python benchmarks/share_run.py"
$M configure fed --site a HOST:PORT ... --data DISK --policy private --memory-gb 5.8 --other-memory-gb 11
P="--check-at UNIX_TIME --leader-killed 2"
S="--rows 6.75e6 --small-sites 1e4 --nights 2 --joined --planted 0 --today TODAY -k 200 --no-plan --max-privacy-cost 1"
```

The rest is as under [Running a share](../docs/performance.md#running-a-share). Thin rows at the full shape take these, on six sites of nine machines with 4 cores and 11 GB.
Their check runs out of memory on four versions at once.

```sh
P="--check-at UNIX_TIME --killed 2 --leader-killed 3 --fault-after-s 20 --judged-at-once 2"
S="--rows 40e6 --columns 8e6 --row-length 100 --unevenness 1 --nights 3 --joined --planted 0 --today TODAY -k 200 --max-privacy-cost 1"
```

## The rehearsal

Eleven nodes ran as processes on one busy machine, with 300,000 x 150,000 at k = 128 and two small sites. The leader was killed in the second night's round, which cost 8 s of its 26. All three answers passed the check.
`--fault-after-s` must be over 3 s, so that every machine has looked at who leads before that node dies.

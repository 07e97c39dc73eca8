# Rehearsing a site's share

[The run on one site's share](real-share.md) finished no job at k = 200 and checked no answer. This entry has the cures for what stood in its way, and a rehearsal of the next run.

## The questions

Processes on one machine cannot answer these, since they depend on the machines' own disks, networks and uneven speeds.

1. With each machine's real load, do a cold job and nights with a killed and a destroyed node end with right answers, and how long do they take under `open` and under `private`? Nine machines are the fewest that hold a sixteenth.
2. Does a machine that is slow in one phase stay slow, so that dealing by pace helps?
3. Do larger machines have larger disks?
4. Do the sums of a local SVD, the merge and a round at k = 200 keep their speed once there are more holders than a range has strips? That needs over 31 machines, but few rows.

## The results

All jobs had 429,000 x 8M at 1% fill, or 3.5e10 `log1p` counts, and k = 200. A second site of 10,000 rows was 160 ms away. Its link had 150 Mbit/s, since it carried as much as three links among six sites.
The machines were those of the earlier run, with two vCPUs and a budget of 5.8 GB. Each figure is from one run, with the kernels and the private solver of commit 784a38c6.

| policy | machines | job | s | earlier, s | rounds | bits per entry | missed: checked, and the job's estimate | a node's most memory, GB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| open | 9 | cold | 993 | 1,175, with 5 rounds | 4 | 19.1 | 0.044%, 0.050% | 5.3 |
| open | 9 | night | 354 | 490 | 1 | 2.7 | 0.081%, 0.088% | 5.3 |
| open | 9 | night with a killed node | 497 | | 1 | 3.5 | 0.097%, 0.093% | 6.1 |
| open | 9 | night with a destroyed node | 504 | | 1 | 3.6 | **0.10001%**, 0.091% | 6.1 |
| open | 65 | cold | 540 | | 5 | 19.2 | 0.052%, 0.063% | 4.9 |

**The third night failed its check.** It missed 0.10001% of the variance, and the contract allows 0.1%. All its other figures passed, as did the other four answers.
The stop rule accepts any estimate up to the limit, with no margin. Nights of one round crept up to that limit, and the last two understated their miss by 5 and 9%. The check's own figure is an estimate from 16 components, so this is near its error.
The faults are not the likely cause, since a job's bits do not depend on its nodes. We have not changed the rule. A margin of about a fifth would have given these nights a second round.
Later, the check itself [proved to overstate misses](whole-share.md#the-check) on such rows, so the table's are probably too high. Those answers are gone, and cannot be checked again.

**A lost node cost 105 to 122 s, in the round in which it was lost,** or a third of a night. Both faults came 30 s into that round, and the script caused them by killing the process and deleting its files.
On nine machines the jobs are bound by the products: the critical path computed for 95% of the cold job. So the cures below cannot explain the gains there, which come from one round less and from quieter hosts.

**The private cold job did not finish, so no private answer was checked.** We stopped it after 3,920 s, as its seventh round began. Its small site had three machines of four cores.
The snapshot and the moments took 179 s, the sample 445, the search 201, and each round 357 to 671. It put its own miss at 2.9%, so noise on so few rows probably caused the further rounds. No node passed its budget.
The private passes have become faster since, and a whole share has less noise. But its first four rounds ended after 2,780 s, so even at twice that speed, four private jobs would not fit into the next run.

The rehearsal took 114 core-hours.

**Larger machines have the same disks,** 24 and 8 GB, so a share still takes 129 of them.

## The cures

| obstacle | change | its effect |
| --- | --- | --- |
| A local SVD's sums reached 31 holders at a time. | Each holder starts on all its strips when the next product begins. | The phase took 105 s on 65 machines. It had taken 620 s on 129, with the same two shards a node, of which 175 s were replays. |
| The leader took in every node's term of a small sum at once, and sent every small message to each. | Sums go up a tree with eight branches, and messages down it. Integer limbs keep the bits. | The leader held 1.5 GB. A merge of six sites has terms of 36 MB, or by calculation 3 to 4.6 GB from 128 nodes, which probably was the earlier 7.0 GB. We rehearsed with two sites, whose terms have 4 MB. |
| After each entry of the log, the leader worked out the live nodes once for each node of the job. | It does so once. | Not timed by itself. The leader kept the lead, but its loop was still 54% busy in the rounds on 65 machines. We did not profile that. |
| Shards were dealt by threads alone. | A large job deals them by measured pace, after its snapshot and for the next job. | Small: [see below](#slower-machines). |
| A node without tiles read its whole share alone. | It gets three eighths of it, and the rest over four jobs. | By calculation 50 s for 138. It did not arise on the 65 machines. |
| A new leader forgot who was left out. | The deal is a note among the job's messages. | Only tested in one process. |
| The check was slow. | Its processes are all connected, and take runs of rows as they become free. | A step of the search took 21 s on 65 machines, for 43 s on 110. The whole check of one answer took 189 s there. Four answers on eight machines, with the real load, took 842 s and 6.3 GB. About 330 s of that was the search, whose 200,000 rows are half of theirs. |

At most a sixteenth of a site's work moves, counting the nodes that are down. With 34 shards for 32, a node had 0.9 GB free for scratch, and at 0.8 it would have deleted its tiles.

**Two mistakes.** The first version compared the nodes' rows in tiles, so a gateway that is meant to have half a share seemed to lack tiles. And rounding kept a node at seven eighths for ever. The runs on nine machines had both.

**Not built.** A second node cannot repeat a late one's product, because laying a shard out takes three times as long as multiplying it, and no disk has room for second tiles.
A grid of one group for the sample would end a local SVD's sums, but the whole phase now takes less than a round.

## Slower machines

For each phase on the 65 machines, we took each one's computing time with the time that its host had stolen. The slowest took 1.8 to 2.5 times the median, and the ninth decile 1.3 to 1.5 times.

**Slowness lasts for a few minutes only.** The correlation was 0.66 to 0.78 between adjacent phases, and 0.35 to 0.58 between all others. We had hoped for more.
Applied to those records, shares from the local SVD change the slowest machine's time in the four later phases by -25, -7, +8 and -32%. Shares from the snapshot change it by -16, +3, +4, +2 and -17%.
So dealing by pace removes about a tenth of the wait (modelled), and a step on many shared machines still takes about twice the median's time. The 65 machines' snapshot was too short for the product to move any work.

A node that fell to 24% of the others' pace lost its work 2 s before the last round ended, and the replay then cost about 35 s. The leader does not know that a round will be the last.

## 256 nodes

On four cores, 256 processes never chose a leader. A first start needs an answer from every node within 6 s, and each waiting node takes about 2% of a core.

On 32 idle cores they did. They loaded 3,000 batches in 65 s and ran a private job in 55 s, and kept their leader, whose slowest answer took 2.4 s. Our limit of 200 s ended the run in its next step, the repair of a lost node.

    python -m benchmarks.many_batches --nodes 256 --batches 3000 --days 3

## The next run

`benchmarks/share_run.py` runs it all, with the same command on every machine and a deadline for the check. This is the plan for 129 machines, `open`, from the times above with a factor of 1.7 to 2 on the median machine's computing (modelled).

| step | minutes | ends at |
| --- | --- | --- |
| start the machines and the nodes | 6 | 6 |
| load and commit | 12 | 18 |
| cold job | 24 | 42 |
| night | 9 | 51 |
| two nights with faults | 23 | 74 |
| check of four versions | 13 | 87 |

```sh
M="python benchmarks/machines.py" R="python benchmarks/share_run.py"
$M configure fed --site a HOST:PORT ... --site b HOST:PORT ... --data DISK --memory-gb 5.8
export NPY_DISABLE_CPU_FEATURES=X86_V4,AVX512_ICL,AVX512_SPR
P="--check-at UNIX_TIME --killed 2 --destroyed 3"
S="--rows 6.75e6 --small-sites 1e4 --nights 3 --joined --planted 0 --today TODAY -k 200 --no-plan"
$R machine fed out --address HOST:PORT --node "--scratch SECOND_DISK" $P -- $S    # on each
$R drive fed out $P -- $S                                                         # on one more
$M where out/night-0.json --records records                                       # with all records
```

The rehearsals had `--rows 429000 --sites 2`. [That run has since been made.](whole-share.md)

# Checking the promises from outside

## Problem

Each package tests its own faults, with its authors' idea of what can go wrong. The promises span
packages, and must also be checked on machines that the test does not control.

## A record, then validators

The workload uses only the public clients and writes one record. Validators read nothing else, so the
same code judges a simulated and a deployed federation, on any machine and at any later time.

- **Rows are a function of (seed, site, batch number).** The record holds receipts, not rows. Values are
  small integers, so replaying the receipts up to a cut gives the exact count of rows and entries, and
  the mean. A batch that is missing, doubled or out of order shows in these.
- **A request without an answer may go either way.** Trying both for each would take 2^n replays.
  We ask the healed site once, and hold every version to its answer.
- **The twin is another federation.** Running the job again at the same sites would share their stored
  rows, and so their mistakes. The twin loads the replayed snapshot as one batch and must give the same bits.
- **Links cannot tell jobs apart.** So jobs run in waves, and every third wave is one job with a tight cap.

## What the broken builds taught

The first campaign passed on its first run, which proved little. Then:

| weakness | how we knew | change |
| --- | --- | --- |
| No job came near its cap. | The "tight" job used 39% of it. | A model with k beyond the data's tastes, which needs twice its estimate. Jobs now reach 88 to 96%. |
| Publishing before the commit went unseen. | That build passed 41 faults. The window is milliseconds. | A scene in which one site cannot hold, and the job is cancelled. |
| A stale "latest" went unseen. | That build passed 42 faults. | Readers at single nodes, and a scene with an isolated follower. |
| Most of a job's fail points never fired. | 26 to 32 of 58 fired in 120 faults. | Traps wait 25 s, not 10, and those that never fired go first. |

## What random faults did not find

Over a thousand random faults broke no promise. Both product bugs came from reading a stated condition
and aiming at it:

- A clock jump at the home, while other sites had not yet heard of a job, made them cut too early. A
  version committed with 310 of 930 rows. It needs three things at once. See [job-commit.md](job-commit.md).
- After a leader's silent death, 2 of 5 loaders waited 15 s for a receipt, although the site had a new
  leader in 2 s. The campaign's clients time out after 3 s, and a killed process hangs up, so only a
  default client with a frozen node showed it. Shorter timeouts would fail large batches. Now a write
  that has taken 1.5 s asks its node for a sign of life on a second connection. The worst wait is 3.0 s.

## Earlier runs

Simulated runs were on a busy 32-core AMD Zen 4 machine. Every committed version had its twin's bits.

| run | faults | batches | jobs committed, of all | most of a tight cap used | findings |
| --- | --- | --- | --- | --- | --- |
| `--faults 500 --seed 4` | 502 | 11,491 | 73 of 84 | 90% | none |
| `--faults 500 --seed 7` | 503 | 12,255 | 58 of 91 | 91% | none |
| `--faults 250 --seed 5 --sites 2 --nodes 5` | 254 | 3,727 | 31 of 55 | 88% | none |
| `--faults 250 --seed 6 --sites 2 --nodes 4` | 253 | 3,640 | 30 of 43 | 94% | none |
| deployed, 8.5 minutes | 20 power losses, 9 partitions, 10 clock steps, 8 full disks, 9 pauses | 9,246 | 73 of 98 | 96% | none |
| deployed, 4.9 minutes | 2 leaders' machines destroyed | 5,176 | 43 of 58 | 95% | `heals`: no replacement for one of them could be had, so it never became ready |

The deployed runs had six sites of three one-core AMD Zen 5 virtual machines, with 80 to 250 ms and
50 Mbit/s between sites. Their twins ran on the Zen 4. For the first run, its numba and numpy were also
held to Haswell's instructions. No Intel or Arm CPU was tried.

Those runs preceded commit `e3ad2da`. These followed, each with `--faults 200`:

| commit | seed, sites | faults | batches | jobs committed, of all | most of a tight cap used | findings |
| --- | --- | --- | --- | --- | --- | --- |
| `e3ad2da` | 101, 3 | 204 | 4,554 | 25 of 36 | 92% | none |
| `e3ad2da` | 102, 3 | 204 | 3,955 | 28 of 38 | 89% | none |
| `e3ad2da` | 103, 6 | 203 | 7,530 | 27 of 37 | 83% | `saved`: a retried submission returned early, so a version had 5 later batches. Fixed in `66f9a2d`. |
| `9d75ead` | 104, 3 | 203 | 4,434 | 28 of 44 | 91% | none |
| `9d75ead` | 105, 6 | 203 | 6,938 | 23 of 33 | 94% | none |
| `b345135` | 106, 3 | 203 | 4,524 | 24 of 44 | 89% | none |
| `b345135` | 107, 3 | 203 | 4,883 | 11 of 24 | 83% | `resumed`, `heals`: an I/O error in a call between sites refused a job, and left it open at one site. Fixed in `fa840c4`. |
| `66f9a2d` | 108, 3 | 203 | 4,187 | 26 of 37 | 91% | none |
| `66f9a2d` | 109, 6 | 204 | 8,129 | 24 of 36 | 92% | none |
| `66f9a2d` | 110, 6 | 204 | 7,992 | 24 of 34 | 95% | `errors_are_explicit`: such an error reached a submitter as an internal one. Fixed in `fa840c4`. |
| `6f74d18` | 111, 6 | 204 | 8,946 | 28 of 42 | 94% | none |
| `6f74d18` | 112, 3 | 204 | 4,422 | 31 of 46 | 89% | none |

Apart from seed 107's finding, the other jobs were cancelled, or met their short deadline or tight cap.
Of 58 fail points, only `sitelog.after_checkpoint` never fired; `tests/sitelog/test_site.py` fires it.
At `9d75ead`, each of the ten broken builds was caught by its validator.

## The runs for 0.1.0

These are all the runs on commit `a055d95`, side by side on a 32-core AMD Zen 4 machine. Each had
`--faults 200` and took about 7 minutes. Every committed version had its twin's bits.

| run | faults | batches | jobs committed, of all | of those, warm | most of a tight cap used | findings |
| --- | --- | --- | --- | --- | --- | --- |
| `--seed 301` | 203 | 4,269 | 29 of 41 | 5 | 91% | none |
| `--seed 302 --sites 6` | 204 | 8,089 | 28 of 40 | 7 | 92% | none |
| `--seed 303 --sites 2 --nodes 5` | 204 | 2,854 | 36 of 49 | 10 | 78% | none |

Of the other 37 jobs, 20 met their tight cap, 8 met their short deadline, and 9 were cancelled. None of
the 327 cuts was early or late. Each of the ten broken builds was caught by its validator.

The same commit ran for 6.9 minutes on six sites of three Zen 5 virtual machines, 80 to 250 ms apart
(`--seed 311 --clocks-move`). It met 17 power losses, 8 partitions, 6 pauses, 12 clock steps and 3 full
disks, with no finding. 7,363 batches were saved, and 45 of 61 jobs committed, each with the bits of its
twin on the Zen 4. At most 93% of a tight cap was used.

## An excuse that outlived its reason

`saved` did not look for late cuts in any job near a clock's step, counting the step's size as time
after it. So one step of 10 minutes switched the check off at that site for the rest of a run: 155 of the
327 cuts of seeds 301 to 303. That suited cuts from wall clocks. With steady clocks, a step can only hide
a delay of its own size in the job's first notice, so the validator now allows that much and no more.
Of those 327 cuts, 294 now get no allowance, 32 get 0.5 or 5 s, and one gets 60.5 s. None used any.

In those runs all 20 jobs with a tight cap were refused, so none shows a job that commits just under its cap.

## Losing whole sites

A site's receipts are no longer one list, so the record counts each site's **lives**. A version is replayed
from the life that its manifest claims by the losses it lists. One that hid a loss would be replayed from the
old life, and fail `saved` as well as `losses_are_declared`.

- **Loaders stop for a moment** before a site is lost, and get an answer to every batch. Otherwise a batch
  without an answer could be in a version, and gone before anyone could ask. Jobs, readers and other faults go on.
- **Two lost disks lost no receipt** in the first four tries, since the third node was always up to date. Now
  it is isolated first half of the time, and the next runs lost 21 and 9.
- **A build that misses restores passed,** because its one restore came before the next batch. Now a batch
  always follows the backup. It passed once more, probably because the backup held a mark that was still on
  offer, which that mistake does not affect. The broken build now misses every restore, and is caught.
- **The twin mixed up two periods** with the same sites, when the added site was also the retired one, and gave
  27 false findings. The same record is clean now that it also goes by `retired_sites`.
- **The excuses are narrow:** only for a job or read that overlaps the mending, and mostly only at that site.
- **One wave's links carried 106% of its cap** while a site copied lost blocks. Wiping a site during a capped job
  gave 115%, of which the ledgers showed 45 points outside any job, nearly all blocks. So such a wave is now
  checked with the ledgers' payloads outside jobs taken off, and each job's own lines must fit its cap.

It found that a site could become a founder without consent ([changing sites](changing-sites.md)), and two
versions whose bits differed from their twins'. That stopped once the ownership of strips was kept out of the bits.

## Noise, and crashes in one process

Under `--policy private` the sites and the twin share a `rehearsal_seed`. The twin uses up version numbers, since a
warm job's noise follows its parent's number. Sums were off by up to 66 and variances by 0.2%, so those checks allow
150 and 1%, and only the twin shows that the rows are exact.

A campaign commits a few dozen short jobs, so it seldom resumes one late. `tests/algorithm/crashes.py` resumes every
loop up to eight times in a job of a few seconds, on four nodes a site. Its 21st job found what no campaign had: a coordinator that
kept its cache but lost its messages made several decisions again at once, on one search state.

## Lost blocks that were not fetched

One run failed with "never came to two copies of everything" after a loss of two disks, while the site's jobs resumed
about 160 times for want of a parent's block. The first guesses were a call that hung for its 120 s, and a job that could not pay
for the copy. A campaign with only such losses, and a log line in the repair loop, showed neither.

The loop slept 10 s, looked, slept 10 s more, and only then fetched. Each new leader, and each injected error, started it
again. At one site it started four times in 55 s, and saw the same three lost blocks each time. Once a leader lasted
20 s, the fetch took half a second. Warm jobs made it visible, since only they must read a parent.

Now blocks are fetched at once if no node is down, and otherwise every node keeps the time. Reading the loop also showed that one
silent site could hold it for 120 s a block, and that a pinned version which no site has any more stayed short of copies for
good. It now asks the next site after 5 s, and drops such a version.

With only losses of two disks (`--faults 20 --disasters 6 --seed 1`, one run each on a busy machine), a site was whole again
after 56, 71, 90, 95 and 137 s before, when the run was stopped, and after 6, 6, 13, 14, 24 and 27 s now.

## Windows, leaps and the exposure budget

Before these were added, five runs had no findings:

| run | faults | loop errors | sites lost | batches | jobs committed, of all | findings |
| --- | --- | --- | --- | --- | --- | --- |
| `--seed 13 --faults 150 --disasters 6 --change-sites` | 153 | 254, in 29 loops | 6 | 4,056 | 17 of 45 | none |
| `--seed 14 --faults 200 --disasters 9 --change-sites` | 204 | 395, in 29 loops | 9 | 6,449 | 31 of 67 | none |
| `--seed 15 --faults 120 --disasters 6 --change-sites --sites 4` | 171, with 6 at relays | 312, in 29 loops | 6 | 5,498 | 6 of 29 | none |
| `--seed 41 --faults 110 --disasters 3 --change-sites` | 119 | 237, in 29 loops | 3 | 3,261 | 20 of 31 | none |
| `--seed 42 --faults 110 --disasters 3 --policy private` | 120 | 157, in 29 loops | 3 | 2,945 | 11 of 20 | none |

The first private runs with them found three things.

- **A real fault.** One job of 30 failed because a site that had lost nodes computed other blocks. Its solution was identical,
  and 6 of its 8 blocks were not. A closure that makes the items' reliabilities read a variable that was assigned again later, so
  a part that was remade after a loss used other values. 35 jobs with random kills and wipes did not repeat it, and the crash
  tests compared only the components. It took the two manifests, dug out of the sites' logs, to see where to look.
- **The bound on a mean's noise** assumed a sigma of 1. Thin nights were off by up to 747 on a column's sum, against a bound of 150.
  It now follows the job's allowance.
- **Twins differed** in 4 of 11 versions, since a warm job's draws follow its parent's number. Twins now get the same numbers.

## The runs after those fixes

These ran on one busy 32-core machine, in 5 to 8 minutes each. Every twin had its original's bits. Most jobs that did not commit met a lost
or changed site, a tight cap or a short deadline.

| run | faults | loop errors | sites lost | batches | jobs committed, of all | findings |
| --- | --- | --- | --- | --- | --- | --- |
| `--seed 44 --faults 120 --disasters 4 --change-sites --policy open` | 130 | 193, in 32 loops | 4 | 2,717 | 25 of 40 | none |
| `--seed 43 --faults 110 --disasters 3 --change-sites --policy private` | 142 | 232, in 32 loops | 3 | 3,914 | 16 of 25 | none |

## A full load, an operator's nights, and power loss

**A full load.** Seed 9300 once failed to mend a loss of two disks. A leap of a site's clocks can make an erasure due, and no old batch may repair
the file that it rewrites. The manual then asks for a full load, but the campaign's admin only waited. The seed did not repeat it, so `test_admin.py` forces
that state: the old admin times out, and the new one mends the site. Its load is the replay of the site's receipts, so versions are held to the same rows.
One excuse is new: that site may refuse a job that overlaps the load, since the job's cut is gone.

**`tests.campaign.operations`** puts the same faults on what the campaign never asked for: files, seals, held-back versions, promotions, readers during rollbacks,
erasures, quarantines, kept cuts, accuracy against exact PCA, and the senders' ledgers against the receivers'. A quarter of its acknowledged steps are followed at once by
a crash of that site or of all. One build with a loose limit, an idle sweeper, no bar on old lines and no quarantine failed seven of its checks.

**`--power-loss`** is a simulation. A preloaded library copies whatever a node syncs, and a killed node starts from those copies, half of the time with a random part of its other
writes. It does not restart steady clocks, or model a disk that ignores fsync. Builds that did not sync a folder, or SQLite's log, each hung before their first version.

| run | faults | power losses | versions, of all jobs | reads | findings |
| --- | --- | --- | --- | --- | --- |
| `--seed 9300`, private, before the fix | 164 | | 32 of 45 | 17,864 | none |
| `--seed 9301`, private | 163 | 87 | 30 of 45 | 21,304 | none |
| `--seed 9302`, open, with nine losses of two disks and more leaps | 213 | 74 | 27 of 55 | 20,086 | none, with two full loads |
| `--seed 9303`, private, two sites of five | 210 | 109 | 27 of 45 | 36,588 | `heals`, `reruns_are_right`: see 1 |
| the same, after 1 | 211 | 104 | 33 of 46 | 38,742 | none |
| `--seed 9304`, open | 164 | | 30 of 43 | 19,150 | none |
| operations, 9401, open | 71 | 122 | 9 of 9 | 4,785 | none, but the check of ledgers read no line |
| operations, 9402, private | 410 | 520 | 29 of 29 | 35,208 | 35 of 8,315 ledger lines: see 2 |
| operations, 9403, open, with a window | 411 | 598 | 38 of 38 | 36,283 | 65 of 10,023 ledger lines: see 2 |
| operations, 9404, private, with a window | 412 | | 32 of 32 | 37,235 | an erased row on a disk: see 3 |

Earlier tries of 9302 and 9404 ended when the test machine's disk filled up. Another of 9404 ended since the operator did not retry a load whose day a leap had put in the future.

1. Two sites cannot outvote a wrong clock, so their nights wait, as documented. The campaign held the leap until the night ended. The second run cut it to 8 s, which [hid that fault](bug-eased-tests.md) and is undone.
2. **A power cut of a whole site loses the ledger's last lines,** though their payloads have left. All 100 came within 1.5 s of one. A send waited for two page caches and not
   for a sync. Without power loss, 11,963 lines were all there. It now waits for the syncs.
3. **An old disk brought back rows whose erasure was done, for four minutes.** A sweeper deletes an unknown file only after two epochs of 30 s, and counts anew at each restart, of which
   there were many. Left alone, the node deleted the file in 35 s. Now any node ends those epochs after an erasure, so a disk that returns later loses the file at its first sweep.

## The runs for 0.2.0

| commit | run | faults | power losses | versions, of all jobs | reads | findings |
| --- | --- | --- | --- | --- | --- | --- |
| `eb9136c` | `--seed 9311 --change-sites`, private | 162 | 78 | 31 of 47 | 17,606 | none by the validators; one cost was understated |
| `eb9136c` | `--seed 9312 --change-sites`, open | 162 | | 27 of 39 | 16,098 | none |
| `4210ff5` | `--seed 9313`, private | 83 | 31 | 23 of 33 | 9,192 | none |
| `4210ff5` | `--seed 9314`, open | 82 | 54 | 22 of 29 | 7,001 | none |
| `4210ff5` | operations, 9402, private | 149 | 225 | 13 of 13 | 10,144 | none |
| `4210ff5` | operations, 9413, open, with a window | 148 | 227 | 17 of 17 | 12,093 | none |

Each campaign lost three sites' data. `4210ff5` has the fixes of 2 and 3, and all of its 7,707 arrivals were in their senders' ledgers. Its runs were short, and may not have met the case of 3.

Every version here and in the table before was also held to exact PCA, with `accuracy.py`. **One broke the bound on privacy's cost:** a cold job at k = 16 on 11,986 x 4,096,
with an exposure of 0.12 from a nearly spent budget, missed 17.1% of the variance and reported 12.7%, for a bound of 16.1%. Its twin had the same bits, so no fault caused it.

## Whole sites

`python -m tests.campaign.sites` loads single rows at every site while it adds a site with a past, declares the names again with one site cut off, restores sites and homes during jobs,
and puts a disk from before the restore back. After each step the sites must agree on the catalogue, every job, the versions and "latest", and each version must have
every acknowledged row or list its loss. Seeds 1 and 2 with 20 steps, and 3, 4, 13 and 14 with 30, checked 401 versions and 16,276 rows, and found nothing.

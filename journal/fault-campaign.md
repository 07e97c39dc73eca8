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

# Committing a job across sites

## Problem

There is no consensus across borders, any leader may die at any step, and a cut-off site must still
get an answer. Start and commit are on every job's clock, at up to 250 ms a round trip.

## Whole states, not steps

The home sends a directive with everything it has decided, and a site sends a report with everything
it has done. Both can be repeated and merged in any order. So a new leader at either end has no
dialogue to recover: it sends its current state. The home keeps reports in memory only. The rulings
(`jobs/decisions.py`) are a pure function of the log and the reports.

A long poll from the home was the alternative, and was not built. It sends bytes for as long as a
job waits, and a paused leader stalls it for a whole timeout. Pushes cost nothing while idle. The
home still repeats its directive after 5 s, doubling to 60 s, because a deposed leader can swallow a
report.

## Commit when all hold, not two

The promise needs only two sites to hold a version. But a site that is still computing needs the
others' messages, may yet refuse, and may yet turn out to have other bits. If the job committed
without it, it would need a copy at 32 bits per entry, more than a whole job is meant to send. All
sites finish within about a one-way delay of each other, so waiting for all costs next to nothing.
The price is that a site lost in the last instant holds the job up, as it would have a moment before.

This has a second use. A site that has not promised knows that the job cannot have committed. So it
can refuse, cancel or keep the deadline without the home.

## Cuts under clock skew

Sending the cutoff as a time fails: a site whose clock is 5 minutes ahead drops 5 minutes of
acknowledged rows. Cutting on arrival fails too: after a partition it takes in rows that came long
after the submission. Sending the job's age fixes both, until a directive sits in a cut link's buffer
and arrives stale. So the directive also says what the home thinks the site's clock reads. If that is
off by more than 1.5 s, the site answers with its clock and the home sends a fresh one.

A wrong guess: we first counted deadlines from the site log's time, which never goes back. After a
node's clock steps back by 15 minutes, that time is 15 minutes in the future, and so is every new
deadline. Ages and deadlines now use the node's clock, and only cuts use the log's.

Another: we took the age from the home's wall clock. When that jumped 60 s ahead during a partition,
the late sites cut 60 s early, and a version committed with 310 of its 930 acknowledged rows. Then
each process noted on its monotonic clock when it saw each log time. A process that had restarted had
no notes, and fell back on wall clocks with three floors under them. Each floor closed one case, and
three more still lost rows: 920, 920 and 620 of 930. No rule on wall clocks can be safe, because a
clock that went back and drew level again leaves no trace in the log.

### Steady clocks in the log

The kernel's clock outlives a process, so a restart need not lose anything. A reading and the boot id
now go into the log with each batch, and the leader logs how its nodes' clocks relate (`jobs/clocks.py`).
The direction of proof matters. The home needs a least age, and gets it from the acceptance's reading.
The late site needs to know that a batch came *after* a moment, and a reading taken before the batch was
proposed shows that, for it and for all later ones. A batch without proof is in.

| alternative | why not |
| --- | --- |
| Cut on arrival after any restart | Safe, but it takes in later rows whenever a partition and a restart meet. |
| Each node polls the log and keeps a diary | Seeing an entry only bounds its time from above, so it needs a synchronised read twice a second, also when idle. Batches that queue during an election would beat the first one. |
| Readings without logged relations | A leader that is still down when the site hears takes its batches' proofs with it. |
| `CLOCK_MONOTONIC` or `CLOCK_BOOTTIME` alone | Time servers slew both. The raw clock is not slewed, but stops in a suspend, so that time is added. |

The first version still judged a directive's staleness by wall clocks. In one test run a clock that was
4 s slow hid a delay of about as much, and the cut took in a later row. Now a late site always answers with
its steady clock, and the home places the submission on that, from a call that it has timed. Only a job's
first directive is still judged by wall clocks, because a round trip there would delay every job.

Writing the proof down showed one more early cut, with no late site. A job with an explicit cutoff
waited for the wall clock. If that stepped back just then, the cut lay ahead of the log, later receipts
were stamped beyond it, and the next job's cutoff fell short of them: 5 rows of 6. A job now waits for
the log's time.

## Evidence

`tests/jobs/test_faults.py` kills a leader at each of 16 steps and compares the version with its
failure-free twin. In three ad hoc runs of 100 s on three sites, with 94 random kills, pauses, cuts,
wipes, full disks and whole-site restarts, 347 small jobs committed. All matched the twin to the bit,
and the slowest took 6.9 s.

With steady clocks, `python -m tests.campaign --faults 60 --seed 201` kept every promise twice, with 8 and
14 versions. A harder run at `23f65fc` (`--faults 120 --seed 202`) raised the weights of clock steps to 14,
cuts to 10 and site restarts to 4, and let `saved` excuse no late cut for a step. It had 26 steps, 14 cuts,
8 restarts of one or all sites and 21 versions, and no cut was early or late. Reboots are tested only by
changing the boot id in one process, and no real machine was rebooted.

The first test with full disks found that `job why` called it a cut link: the border sends nothing
that it cannot write to its ledger. Each node now tries a write when it is asked.

## Running an id again

A night's id answered "committed" after its model was deleted, and "taken" after its home was restored.

Freeing the id was the obvious fix. But the border's accounts, the audit ledger and the exposure bills all go by the id, so
a second job would have inherited the first one's bytes. Ids are therefore never reused, and a series goes on with `ID.2`.
A restored site copies the finished jobs back with the models.

For a corrected export, an id made from the files' digest fails when the correction is at another site than the
submitter's, or was loaded by hand. So `--renew` asks every site whether its rows have changed since its cut. It is not
the default, because where loads never stop, each retry would start another job.

## How late a cut can be

Missing proof moves a cut later, never earlier, and at most to when the site hears of the job.

| case | later by up to |
| --- | --- |
| All machines of the home, or of the late site, booted again | the time until the home's new leader, or the site's next batch |
| A node took batches after a boot, and failed before the leader read its clock | those batches |
| A link that is always slow | its delay |
| Over 32,768 batches came before the site heard | the gap between two kept stamps |
| The site hears hours late | 0.02% of that time |
| A later erasure fell due before the site heard | the time until that erasure |

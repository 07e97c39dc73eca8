# Committing a job across sites

## Problem

There is no consensus across borders, any leader may die at any step, and a cut-off site must still
get an answer. Start and commit are on every job's clock, at up to 250 ms a round trip.

## Whole states, not steps

The home sends a directive with everything it has decided, and a site sends a report with everything
it has done. Both can be repeated and merged in any order. So a new leader at either end has no
dialogue to recover: it sends its current state. The home keeps reports in memory only. The rulings
(`jobs/ruling.py`) are a pure function of the log and the reports.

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
the late sites cut 60 s early, and a version committed with 310 of its 930 acknowledged rows. Now
each process notes on its monotonic clock when it saw each log time (`jobs/hindsight.py`). It can
only have seen them late, so the home's age is never too great, and the late site has a floor for its
cut. A process that restarted has no such notes. Cutting on arrival would then be safe under any
clocks, but would take in later rows after every restart, with sound clocks too. So it goes by the
slower of the two sites' wall clocks.

That still lost rows when the late site both restarted and had its clock set back: 920 of 930. Two
more floors cost nothing under sound clocks. A log that is seen ahead of the wall clock shows that
the clock went back. And counting back from the process's first sight of the log ignores later steps.
What remains is a clock that went back and had drawn level again before that first sight. Nothing in
the log tells this from rows that came after the submission.

## Evidence

`tests/jobs/test_faults.py` kills a leader at each of 16 steps and compares the version with its
failure-free twin. In three ad hoc runs of 100 s on three sites, with 94 random kills, pauses, cuts,
wipes, full disks and whole-site restarts, 347 small jobs committed. All matched the twin to the bit,
and the slowest took 6.9 s.

The first test with full disks found that `job why` called it a cut link: the border sends nothing
that it cannot write to its ledger. Each node now tries a write when it is asked.

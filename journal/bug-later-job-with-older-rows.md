# A night exited 0, and a later job then brought older rows back

**Found in** the project's own records, as a lead.

**How it showed.** A job was submitted by hand while the night waited for its seal, and was still running when the night committed. `job wait` exited 0. The other job had the higher number, so readers then lost the night's rows.

**Cause.** `held_back` says that the latest version has older rows only once that has committed, and nobody asked again.

**Fix.** `wait`, for a job with a seal, also waits for the unfinished jobs of the model that have a higher number and came before its last cut. It then exits with 4 if one has taken its place, and `nightly.sh` renews.
It passes over jobs that wait for a seal of their own. Holding the other version back instead would make verdicts depend on the order of arrival, in which sites differ.
A job that is submitted afterwards with an earlier `--cutoff` is meant to bring older rows back.

**Test.** `tests/jobs/test_later_job.py`.

**Cost.** Two more requests, and such a wait lasts as long as the other job.

## A later job with a seal of its own

**How it showed.** One site had sealed another label and cut for a later job, before it loaded the night. `job wait` of the night exited 0, and that job later took the night's rows away.
The same held for a job with a `--cutoff` in the future, whose `wait` looked for no later job at all.

**Cause.** The client guessed from statuses, which lack the sites' cuts.

**Fix** (`jobs/rivals.py`). Each site says whether its cut for the later job is, or can still be, earlier than the night's. For a site that does not answer, the times of submission decide, as they did before.
Waiting for every later job would hold a night up until tomorrow's, if that is submitted in advance.

**Cost.** While a later job is unfinished, one small call to each site, repeated every 5 s of the wait. While a site is away, a night also waits for a job that was submitted in advance.

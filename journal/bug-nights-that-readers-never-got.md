# A night exited 0, and readers lacked its rows

**Found by** independent, model-run tests of jobs and of changing sites. Python's silence about a held-back version was in the project's own records.

**How it showed.** A job that ran while the night waited for its seal took a higher number, so the night's version never became the latest. `job wait` exited 0, and
`--renew` kept the job. Apart from that, `--renew` kept a waiting job that would lack rows which a site had acknowledged since its submission.

**Causes.** Only the command looked at a version's fate, and only for a limit. `--renew` took a silent site, a site that had not cut yet, and a job that this
site had not heard of, each for "nothing changed". But a late cut still has the submission's cutoff.

**Fix.** A site records each version that did not become its latest, also past its retirement. A job's status has the reasons in `held_back`, as it has when the latest has
older rows. The command exits with 4, `--renew` replaces the job, and `nightly.sh` submits again. A renewal is decided at the home. It needs every site's word, and a site
without a cut compares its last change with the cutoff that it will take.

Ordering "latest" by cuts was rejected: `after=` relies on numbers, and a job with `--cutoff` is meant to bring older rows back. Renewing every job that is not the latest was
too: it would undo an admin's rollback, and compute a version past its limit again for nothing. Starting ID.2 while a site is silent would add a job at each retry.

**Cost.** A second `--renew` exits with 75 while a site is away, where it used to join the waiting job. Away from the home it takes one more round trip.

**Tests.** `tests/jobs/test_unserved.py`.

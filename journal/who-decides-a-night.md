# Who decides a night

## The problem

Each `nightly` decided by itself who was absent, in two series of ids that knew nothing of each other.
Independent tests found five ways in which that went wrong. In the worst two, a whole version was
replaced by one without a healthy site, and every command exited with 0.

## The rule

A night is the jobs of one model that wait for the same seal, whatever their ids. **A night's version
gives way only to one with all of its sites** (`jobs/night_rules.py`). The home's log applies that when
it accepts a job, and again when it commits one, since a whole job may commit while a partial one
runs. Each other site applies it until it promises, because a new home may lack a commit that they
have. A version that is held back or rolled back when the job is accepted does not count.

The versions of later nights count too. Otherwise the correction of an old night, which a healthy site
never sealed, would take that site out of the present version. Nights were first ordered only by the
numbers of their first jobs, since labels need not be dates. An independent test then backfilled a night
that had never had a job. Dates of one form now go by their own order.

A scheduler only asks which job is the night's, and says whether its own deadline has passed
(`jobs/nights.py`). Its own site answers if a job stands, so a rerun needs no home. Otherwise the home
looks again under a lock, and starts one. After a partial version the scheduler asks once more, so a
site that sealed meanwhile, or was only electing a leader at the deadline, gets into the night.

## Options

All were weighed on paper, except where a test is named.

| option | why not, or why |
| --- | --- |
| The client looks for a whole job before it submits a partial one | It leaves the race between the two commits, and a job that is submitted by hand. |
| Readers prefer the whole version, whatever its number | "Latest" would go back without an admin. |
| The home goes on at the deadline by itself | It needs no scheduler to stay, but the home is the site that may be absent. |
| Refuse every partial job once a whole one has committed | The first form. A partial job with the lower number harms nobody, and may serve if the whole one is held back. |
| A rerun exits with 75 while a site cannot vouch for its rows | Honest, but a scheduler that comes a minute late would wait six hours for a night that is done. The rerun asks twice, 10 s apart, names the site, and exits with 0. A site that corrects its rows runs the job itself. |
| Always wait for a late export | Released schedulers and people at a terminal rely on a prompt 75. The wait comes with `--deadline`, which the documented line has. |

## What it costs

An ordinary night sends one question to the home in place of a renewal and a submission. A night
without a site asks twice more who is absent, which takes 3.5 s each time if that site is down. A whole
job that a partial one has overtaken is computed again.

## What remains

With five sites or more, an old home and one ally can commit the whole night behind a cut, while the
majority has only promised it. The majority's partial version then has the higher number. Waiting for
the two would stop the night, which is what going on without them is for.

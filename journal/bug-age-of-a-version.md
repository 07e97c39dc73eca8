# Old rows passed `max_age_s` after one clock had been ahead

**Found by** an independent, model-run test of the core.

**How it showed.** A leader's clock was an hour ahead for two seconds. For the next hour, a version whose job had waited, kept a previous cut, or had a past cutoff was given an age of 0 when it was published.

**Cause.** The age counted from the cuts' stamps in the site logs, whose time never goes back, and those were only capped at the time of publishing.

**Fix.** A cut records its time of day when its stamp is over a second later than that. The time is the asked cutoff, or the site's median time less the job's age on steady clocks, or the time at which the site saw the seal.

**Cost.** A field in each cut, and a reading of the site's clocks for each job.

**Tests.** `tests/jobs/test_ages.py`.

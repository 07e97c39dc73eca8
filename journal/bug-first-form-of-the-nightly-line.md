# Four faults in the first form of the waiting nightly line

**Found by** an independent, model-run test of the fixes to [who decides a night](who-decides-a-night.md).

| how it showed | cause | fix |
| --- | --- | --- |
| An export that was under way when cron fired was sealed half, with exit 0. | The files had to be at rest only after a failed try. | They must be at rest before every load, and unchanged after it. That costs each night 30 s. A `_SUCCESS` does not shorten it, since a copy may bring that first. |
| An export came at 70% of the deadline, and the job then ran out of time. | A scheduler went on only if its deadline was longer than the job's. | It goes on if all sites are ready, and it either has time left or saw the job held up. With `--min-sites`, that job gets at least an hour, as a partial one would. |
| A late site exited with 0 and stayed out of the night, because another was down for 40 s. | The version without it stood, since no fuller one could be made at that moment. | A version stands only if every site that it lacks is still absent. |
| An erasure at each site after its seal gave the night one job for each site. | Any change of any site's rows outdated the waiting job. | At sites other than the asker's, only a new load of the night does. |

**Tests.** `tests/inputs/test_late_exports.py` and `tests/jobs/test_nights.py`.

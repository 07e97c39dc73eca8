# One node's clock placed cutoffs, dated erasures and aged history

- **Found by** independent, model-run tests of recorded requests and of row storage.
- **It showed** with one wrong clock. With the leader 30 s ahead, a job with `--cutoff` had 1,000 of 2,000 rows; 13 hours behind, it had later rows, and fresh history was folded.
  Days behind, it disabled `--as-of` and let erased users return. A leap of two seconds stopped all ageing for a year. With a node down, a fast clock
  postponed an erasure by 30 days. The gateway's clock reset the daily byte limit.
- **Cause.** The log's stamps follow the leader's clock and never go back, yet they were compared with times of day.
- **Fix.** Stamps only order. Each change also carries the site's median time, by which `rows/dating.py` places a cutoff and ages history. Exports and erasures are compared by their days.
  Each node keeps the last time that the site agreed on, and carries it forward by its steady clock. That stands in for a node that is down, and names the day's byte account.
- **Weighed and dropped.** Placing every cutoff by steady clocks: they drift from the time of day by seconds over the 12 hours of history, and lose count at a boot.
  They now place only changes that have no true date.
- **The first attempt** cut after the last change dated before the cutoff. A batch that was held up in an election then took later ones along, as a test of the fix found.
  The cut now ends at the first change dated after the cutoff, unless steady clocks show that date to come from a leap.
- **Test.** tests/rows/test_dates.py, tests/jobs/test_cutoffs.py, tests/sitelog/test_site_time.py and tests/border/test_daily_limit.py.
- **Cost.** Each node reads its peers' clocks every 10 s, and at most once a second while it takes batches. With its own clock wrong, it does so for every batch.
  A node that has never seen the clocks agree refuses an erasure without `--as-of` while they differ on the day.

# `--renew` kept a job whose window had moved

**Found by** an independent test of clients' records, by reading.

**How it showed.** A day after a job, `--renew` returned that job, although its oldest day had left the window.

**Cause.** Only receipts, quarantines and new items counted as changes.

**Fix.** A committed job no longer stands once a day with rows has left its window by every site's clocks. One site's word is not enough, since a site whose clocks are ahead would then start a job at every rerun. While an unfinished job is still of the old day, the window counts as unmoved.

**Test.** `tests/jobs/test_outdated.py`.

**Cost.** Such a rerun now runs a job, and each site first asks the others for the time.

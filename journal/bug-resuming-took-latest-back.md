# `site resume` took "latest" back

**Found by** two independent tests, of the operator's tools and of the clients' record.

**How it showed.** Readers who had version 2 got the backup's version 1, from the resumption until the copy had ended.

**Cause.** "Latest" was withheld only while the loss was open, and `site resume` did not wait for the copy.

**Fix.** It now waits for the latest and the chosen versions. A site that has had a loss withholds "latest" whenever it knows of a later one.

**Cost.** Loads wait for the copy too, which at 8 million items over 50 Mbit/s is an estimated quarter of an hour.

**Test.** `test_a_site_resumes_only_once_it_has_the_latest_version` in `tests/backup/test_recovery.py`.

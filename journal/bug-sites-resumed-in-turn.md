# Sites that resumed one after the other were told to try again

**Found by** CI, in the test of a window that all clocks leapt past. It then failed 5 of 8 runs on a busy machine.

**How it showed.** Site a resumed, and site b's `site resume` just afterwards exited with 75, asking for site a to be reachable.

**Cause.** A site asks another again whenever it hears news of that one's past. If the news came between the command's wait and its entry in the site log, the entry was rightly refused, but the command gave up.

**Fix.** The command starts over if the site has begun to ask again meanwhile. All its checks run again. The test then passed 12 of 12 runs, unchanged.

**Test.** `test_a_site_that_must_ask_again_as_it_resumes_still_resumes` in `tests/jobs/test_lost_erasures.py` forces the order. The fix costs nothing.

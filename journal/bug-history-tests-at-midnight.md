# Tests of histories failed after midnight

**Found by** a full test run that began at 23:50 UTC.

**How it showed.** Fourteen tests in `tests/inputs/test_history.py` failed.

**Cause.** They take today's date when they are collected, and put lines at the edge of the window. The site had moved on a day when they ran.

**Fix.** The site's and the loader's clocks are set to that date, as in `tests/rows/test_retention.py`. No assertion changed, and the product did not either.

**Test.** The file also passes when its date is set to yesterday. Other tests that read the date were not tried in that way, but passed in the same run.

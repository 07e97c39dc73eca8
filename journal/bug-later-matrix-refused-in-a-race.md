# A later export was refused if the earlier one committed just then

**Found by** reruns of an independent test of two overlapping loads, in two runs of six.

**How it showed.** Of two matrices with different `--as-of` dates, the later one exited with 2 and asked for `--same-users`.

**Cause.** Which keys a matrix may replace was worked out before its search of the stored rows. A commit in between added rows that the search saw, but not the load that excuses them.

**Fix.** It is worked out again once the rows have been read.

**Test.** `test_an_earlier_export_may_commit_during_a_later_one_s_search` in `tests/inputs/test_row_numbers.py`.

**Cost.** A first matrix's keys are now filtered one by one, as a later one's were. Not timed.

# Evaluation understated recall in three ways

**Found by** an independent test of the clients.

**How it showed.** With one item of some 300 plays, it gave a recall of 0.10 for a true 0.22. With `--current` on new users it was 32% low at k = 64. After `--no-centre`, popularity had a recall of 0 for 0.10.

**Cause.** The [power step without a row](evaluation.md) lacked its orthogonalisation, so a row's part along a far stronger component shrank all its weaker scores. The step was also taken for rows that the version never had. And popularity is the published mean, which is 0 without centring.

**Fix.** Each component's step leaves out the row's parts along the stronger ones. With `--current`, only keys of the version's cut get the step. Without a mean, the recall at k = 0 is unknown.

**Test.** The last three in `tests/scores/test_evaluate.py`.

**Cost.** `--current` reads the version's cut too. A user whose row has changed has the present row subtracted.

## Once the version's rows are gone

Every row was then taken for one of the version's own, so new users' recall was a third too low. A row with a record from before the cut is now known to be the version's. A later row may be new, or an old one that was replaced. The receipts bound how many rows the cut had, and each later row gets the step in proportion to those of them that are unaccounted for.

Taking all later rows for new ones was rejected: after a nightly full export, it would flatter a large k. The bound never does. It is loose if the same users were loaded many times without `--full`, or if a full load has brought other users in place of the old ones.

`test_newer_users_are_told_apart_once_the_version_s_rows_are_gone` shows it. It costs one more read of the current rows.

## Users who were loaded several times

The receipts count a user once for each load, so three loads of the same users left room for every newcomer. Recall was
0.066 for a true 0.077. But the manifest states how many rows each site had, and that number now limits the bound too.
The case `loaded-thrice` of the same test shows it on node processes. It costs nothing. Under an `epsilon` that number
has noise, which shifts the bound by as many rows.

Users who have left are still taken for newcomers' earlier selves. After a full load, a site whose users have all
changed stores the same stamps and counts as one whose users have all stayed. Only the old keys could tell the two apart,
and those went with the version's rows. `tests/known/test_evaluation.py` has that case.

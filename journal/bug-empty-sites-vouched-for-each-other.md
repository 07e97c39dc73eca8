# A wiped site went unnoticed if it met the others while they were empty

**Found by** the campaign of restores.

**How it showed.** All sites lost their disks and started empty. Two were restored. The third had no backup, and never had a loss, although both others remembered its past.

**Cause.** The empty sites had confirmed each other's new marks. The restored sites then showed an older mark, and any mark below a confirmed one passed for part of the site's own history.

**Fix.** A site notes the first mark that it offers to each other site. An earlier one is from a history that it has lost.
The same runs showed three smaller faults, which are fixed too. A site that had yet to find its own loss could vouch for an old "latest". A restore was refused because the empty site had already copied a version. And a site whose backup knew only sites that were since retired could never catch up. It now hears an added site once its admin has repeated that consent.

**Cost.** None.

**Test.** `test_a_site_that_met_the_others_while_all_were_empty_finds_its_loss` in `tests/backup/test_recovery.py`.

# An added site copied too little, and the wrong latest version

**Found by** an independent test of the operator's tools.

**How it showed.** After one of two sites was replaced, the older versions were at one site, and went with its disks. The new site also served another's `rollback --here` as its latest.

**Cause.** Only a site with an open loss noted which versions the others keep. And a site named as the latest what its own readers got.

**Fix.** Every site that catches up copies the versions that only one other member keeps. A site names the latest version by the common choice.
It does not consent to a retirement while it is copying a version that only the leaving site has, unless that site is unreachable.
An independent test then retired two sites at once, and lost the versions that only those two kept. The copies of sites that are to leave no longer count.

**Cost.** A new site copies up to `keep_versions` versions of each model in the background.

**Test.** `test_a_site_that_replaces_another_keeps_its_versions` in `tests/backup/test_joining.py`, and the test after it.

# The first of two restored sites never asked again

**Found by** an independent test of restores.

**How it showed.** It resumed without an erasure, a version and exposure that the second site's backup knew of. Its next version had the erased user.

**Cause.** The answer of a site that was still empty counted, and each site was asked once. The first site then overwrote the notes that the second had got back.

**Fix.** A recovering site waits for an empty one, and asks again after every loss of another. Notes are never dropped. See [one state](one-state-for-a-loss.md).

**Cost.** A restored site cannot resume while another is wiped and empty.

**Test.** `test_the_first_of_the_restored_sites_waits_for_what_the_last_has` in `tests/backup/test_recovery.py`, and the test after it.

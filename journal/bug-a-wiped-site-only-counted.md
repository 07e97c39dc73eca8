# A wiped site only counted its lost erasures

**Found by** the project itself, as a known issue.

**How it showed.** Any other erasure made up the count, so `site resume` passed with an erased user back. Erasures between two losses, or before a dataset's newest 10,000, were not asked for at all.

**Cause.** The secret of the notes went with the disks. A site told nothing during a loss, since telling replaced what the others had.

**Fix.** The other sites keep the secret, sealed for this site's keys, and never drop a note; see [one state](one-state-for-a-loss.md).

**Cost.** 144 bytes at every other site for each erasure, for good. Whoever has one of the site's node keys and another site's log can read the notes, which name no key.

**Test.** `test_a_wiped_site_names_them_and_no_other_erasure_stands_in` and `test_an_erasure_between_two_losses_is_remembered` in `tests/jobs/test_lost_erasures.py`.

# Segments without a common user add up against a smaller dataset

**Found by** an independent, model-run test of the private policy.

**How it showed.** Three datasets of different users had each spent about 6 of 10. The first job of a fourth, with a tenth of each one's users, was refused as if over 10 were spent. With all of their users it committed.

**Cause.** A larger twin's sample covers a smaller share of the keys. `Sample.groups` takes every row beyond it to be in that twin, and so in all such twins at once, although their own samples show that they share no user.

**Open.** No fix was tried.

**Test.** `test_segments_without_a_common_user_do_not_add_up_against_a_smaller_dataset` in `tests/known/test_privacy.py`, expected to fail: it counts 9 for a true 3. The figure depends on the keys' hashes. Of twelve draws, five gave 9, four gave 6 and three gave 3.

# A repeated readmission undid a newer erasure

**Found by** an independent test of restores.

**How it showed.** A restored site acknowledged an erasure. `site resume` then demanded an older, lost readmission of the same user, and the replayed load brought the row back.

**Cause.** The repeat was stamped as new. The erasure did not even list the key, since the backup had it barred.

**Fix.** During a loss, and after a start until another site has checked its past, an erasure lists all of its keys. The repeat of a lost readmission leaves out the keys of erasures that repeat no lost one, and enters those again behind itself, so that the notes have the true order.
Erasures that changed nothing now have notes too, or their repeats would look new. Refusing new erasures until the site resumes was the alternative, but their deadlines do not wait.
At first, a new erasure of exactly the keys of a lost one made `site resume` ask for the readmission for ever. The campaign of restores found that in its first run, as did an independent test.
The campaign then showed that after several losses, repeats counted as steps of their own, and the site asked for an order that no records had. Each request now has the place of its first note, however often it was repeated.

**Cost.** An erasure that is repeated under another id than its own counts as new, so its keys stay erased. The readmission says how many.

**Test.** `test_a_repeated_readmission_does_not_overrule_a_newer_erasure` in `tests/jobs/test_lost_erasures.py`, and the random histories in `tests/jobs/test_erasure_order.py`.

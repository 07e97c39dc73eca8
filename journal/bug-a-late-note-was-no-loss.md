# A load's late note was no loss

**Found by** an independent test of restores.

**How it showed.** A witness was restored after the site had resumed, with the note of a load that the site lacked. Nothing happened.

**Cause.** After a resumption, a site asked again only for the notes of erasures.

**Fix.** It asks for all, and takes them in the same way as those of replaced machines. A resumption also says how many notes it has judged, so that it cannot settle one that has arrived meanwhile.

**Test.** `test_a_note_that_turns_up_after_the_resumption_is_a_new_loss` in `tests/jobs/test_proofs.py`.

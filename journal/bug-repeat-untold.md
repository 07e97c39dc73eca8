# A harmless rerun made a later deletion a loss

**Found by** an independent, model-run test of the fix that counts a repeated load as a late one.

**How it showed.** A site ran a load again while it was connected. Its machines then lost power, and the owner deleted the dataset. At its return the site recorded a loss.

**Cause.** A repeat did not make the site tell the others how far its log had got, and after a boot no steady clock could date it.

**Fix.** It does now. **Test:** the last of `tests/jobs/test_unseen.py`.

# Evaluation understated recall in three ways

**Found by** an independent test of the clients.

**How it showed.** With one item of some 300 plays, it gave a recall of 0.10 for a true 0.22. With `--current` on new users it was 32% low at k = 64. After `--no-centre`, popularity had a recall of 0 for 0.10.

**Cause.** The [power step without a row](evaluation.md) lacked its orthogonalisation, so a row's part along a far stronger component shrank all its weaker scores. The step was also taken for rows that the version never had. And popularity is the published mean, which is 0 without centring.

**Fix.** Each component's step leaves out the row's parts along the stronger ones. With `--current`, only keys of the version's cut get the step. Without a mean, the recall at k = 0 is unknown.

**Test.** The last three in `tests/scores/test_evaluate.py`.

**Cost.** `--current` reads the version's cut too. Two cases remain: once that cut is gone, every row is taken for one of its own, and a user whose row has changed has the present row subtracted.

# The first private night spoilt a wide model

**Found by** an independent, model-run test of large jobs.

**How it showed.** On unchanged rows with 400,000 items, the cost went from 0.15% to 0.6%, and 51,707 items that no row had were rated over 0.6.

**Cause.** Noise gives every item a spread, and a night's is 14 times a first job's. The columns' trace was then mostly noise, so the night seemed to need the averaging loop.
That loop took a parent without an average for nearly exact, with all of its unresolved lines.

**Fix.** The trace has at most a first job's share of noise. A night keeps its private parent's loop, and gives up averaging only with four times less noise than calls for it.
It then keeps only the ratings for which its parent's sums or tonight's counts vouch. The same night now has 212 such items, for 205 in the first job.
The first job after a private version of an earlier release is cold, since that version's ratings and mean may be false.

**Failed attempt.** Taking all noise out of the trace moved first jobs to the other loop, since the rule was fitted with it. Healing an old parent within a night mended this fault, but not false ratings of 0.998 or a mean that was noise.

**Cost.** One cold job's exposure for each private model at the upgrade.

**Tests.** `test_a_night_on_a_wide_catalogue_keeps_its_parents_loop_and_items` and `test_a_chain_that_once_averaged_by_mistake_gives_up_its_noise_items`.

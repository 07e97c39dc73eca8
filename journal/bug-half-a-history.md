# Half of a history could count, for a while or for good

**Found by** independent tests of the clients, of the connectors, and of a recorded run.

**How it showed.**

- A corrected night was refused at the day that it shared with the next night, after its first day had committed. Later versions counted moved lines twice.
- A slow run committed a day that a correction had just taken out. Both exited with 0.
- After 10,000 later loads, a correction kept a withdrawn day, or was refused for a false cause.
- A job that waited for the seal got three days of a `--full` correction and three of the old export.
- Two histories without ids shared one hold on their label, so the job had half of the slower one.

**Cause.** The client committed day by day, found earlier days in a list that the site cuts short, and held the label with an empty load that others could end.

**Fix.** The site [begins and commits a history whole](whole-histories.md). A day that the history did not have before now counts as other lines, and needs `--correct`.

**Test.** `tests/inputs/test_history.py` has each case, and `test_random_commands.py` mixes them against a model.

**Cost.** The loader sorts each day twice. One day that cannot be corrected now stops the correction of the others.

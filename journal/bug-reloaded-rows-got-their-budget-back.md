# Rows that were loaded again under a later day got their budget back

**Found by** a review of promises that had been weakened. Release 0.4.0 kept this one, and [one ledger](one-ledger.md) gave it up.

**How it showed.** An operator who loads the whole export under each new day shows the same rows to every job. The window freed each job's exposure all the same, so those rows bore 5.5 more in every window, without end.

**Cause.** The ledger knew rows only by their days.

**Fix.** Before a job gets its allowance, the site logs a sketch of up to 1,024 of its rows, and each day's payments keep that sketch. If tonight's sketch is like one of a day that has left the window, all payments that such rows bore count for as long as the rows are there. The pacing then thins the nights, status warns, and the refusal names the cause.

| option | verdict |
| --- | --- |
| Hashes of single rows, as in 0.4.0 | Every erasure had to find them in the site log. |
| The loads' fingerprints | One changed line defeats them. |
| Pairs of user and item | Users who return to their favourites would use up a sound window. |
| **The signs of a sum of one random vector for each whole row** | Chosen. It measures the share of equal rows, and holds nothing of any one row to erase. |

The bar of a quarter is that of 0.4.0. With 4,096 signs, the estimate has a deviation of 0.025.

**Cost.** A job on a window at a private site first folds up to about a million entries, and logs one more entry. That was not timed. A site that loads the same rows every day is now refused within three windows, until its admin renews the budget. No other job's allowance or bits change.

**Left.** A copy of under a quarter of the rows is not recognised, nor one under other keys or columns. A restore forgets the sketches since its backup.

**Test.** `tests/exposure/test_reloaded.py`.

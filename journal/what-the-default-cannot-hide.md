# What the default privacy limit cannot hide

Three leaks in the project's own records were examined for a fix. This entry argues from earlier measurements, and changes no code.

## Shared lists, fragments and known rows

**A list that many people share cannot be hidden.** If m rows have the same list of n items and little else, the scatter matrix has an eigenvalue of about m times n along it. Once that is among the top k, every accurate answer has the list as a component. No epsilon for one row forbids that.

**Nor can taking part have no effect.** Suppose that adding one row never changed the probability of any outcome. Then, a row at a time, every dataset would give the outcomes of the empty one. So in any useful job some row is likelier to be guessed if it took part.
Only the factor can be limited, to e^epsilon. The search [measured 0.7 to 6](short-rows.md#rows-of-two-to-four-items) for short rows.

**That factor can be made small, and fragments unlikely, but not by default.** A proven factor under 6 needs an epsilon under 1.8. At the looser limit of 4, cold jobs on 180,000 Zipf rows missed 2.9% of the variance, and 2.3% at 13. A default job may miss 1%, so they would be refused.
That is a measured limit of this solver, and no proof for all solvers. A site that needs the guarantee sets `epsilon`.

`tests/known/test_fragments.py` shows the fragments on generated rows. Under five secrets, the search recovered 9 to 22 of one row's 150 items, and nothing of the rows that were held out.

## Rows that are loaded again under a later day

A window frees a job's exposure when the days that it read have left. Rows that were loaded again under a later day then bear new jobs too.

| option | verdict |
| --- | --- |
| Compare samples of rows, as release 0.4.0 did | It [missed rows under other keys](one-ledger.md), and kept users' hashes in the log. |
| Compare the loads' fingerprints | One changed line defeats it. |
| Free nothing while any earlier user remains | It ends the promise that a window frees the budget, since some users always remain. |

A user who really does the same thing on two days gives the same bytes as a copy does. So no rule on the data can free the first case and charge the second. The total epsilon counts both. [An attempt](bug-reloaded-rows-got-their-budget-back.md) to recognise whole exports failed.

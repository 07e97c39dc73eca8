# Two jobs around an erasure show the row's number of entries

**Found by** the project's own records. **It is still open, and no fix was run.**

**Cause.** Unless a site sets `epsilon`, each private site sends its exact number of entries in a job's first message, and the manifest states the sum.

| option | verdict |
| --- | --- |
| Mask the sites' numbers | The sum shows the same difference. |
| Round to seven bits, as under `epsilon` | It hides a row among many more than a hundred. It still shows a long row, and any row of a tiny site. |
| Estimate the number from the noisy histogram of the rows' entries | Nothing would leave unpaid. The estimate would be rough. |

Either of the last two changes the key of every release, and so redraws the noise of every private job and test. Either also ends the exact count by which operators, and the fault checks, see that a version has just the acknowledged rows. Those would first need an exact count that stays at each site.

**Test.** `tests/known/test_ledger.py`.

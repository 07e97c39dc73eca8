# Replaced machines and restored owners forked the catalogue

**Found by** an independent test of restores. The second case was a known limit.

**How it showed.** Idle old machines took a `dataset extend`, and another site took the item from them, though it had long known the new machines. The live owner then gave that column to another item, and all jobs were refused.
A restored owner could do the same while the site that had its lost items was silent.

**Cause.** Only the exchange of marks noticed replaced machines. Every other call was taken from whoever had the site's keys.

| option | verdict |
| --- | --- |
| Ask the other sites before each declaration | Done too, so that the operator gets the error. But machines that are cut off must go on, and their item races with the first exchange. |
| Send the last confirmed mark with each call | A large call can be overtaken by the next mark, and would be refused under ordinary load. |
| Send the epoch | A restore that the site declares itself need not raise it. |
| **Send the confirmed epoch plus the number of losses** | Chosen. It changes only with a loss, and old machines always have less than their heirs have told. |

**Fix.** A site refuses every call that claims less than it remembers, but for those that confirm an epoch, hand over notes or only read. It ignores such a caller's consents, deletions and choices of a version.
An owner with an open loss adds items only once every site has answered, as an heir does. A load's offered items wait for that.

**Cost.** One byte a call. A declaration waits for one round trip if no site has answered in the last 5 s, and for 3.5 s at a site that was just cut off.

**Tests.** `tests/backup/test_replaced.py`.

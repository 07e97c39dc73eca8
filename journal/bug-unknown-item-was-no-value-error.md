# An unknown item was no `ValueError`

**Found by** an independent test of the manual.

**How it showed.** Scoring a row with an item that the version lacks raised `NotFound`, where the manual promises `BadInput`. A service that followed the manual failed on its first new item.

**Cause.** The lookup of items raised the error of a missing version.

**Fix.** It raises `UnknownItem`, which is both, so handlers of either kind catch it.

**Test.** `tests/client/test_forms.py`.

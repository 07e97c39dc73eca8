# An interrupted `ingest --op erase` had erased some of its users

**Found by** an independent list of the manual's promises.

**How it showed.** The loader died between two batches, and jobs saw part of the erasure.

**Cause.** Each batch was an erasure of its own.

**Fix.** Several batches are staged as a load is, and one entry gives each the receipt and the bar that it had before.
So reruns and lost erasures of earlier releases are still recognised. Joining all keys into one batch would have ended
at 1,048,576 of them.

**Test.** `tests/inputs/test_large_erasures.py`.

**Cost.** Its commit sends back all staged batches of other open loads. `rows loads` lists it under an id that the site
made up.

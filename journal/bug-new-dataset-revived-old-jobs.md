# Declaring a dataset stopped another one's nights

**Found by** an independent test of [the fix for short windows](bug-short-window-refunded-days.md), which caused it.

**How it showed.** After nine nights on a window of 2 days, an admin declared an empty dataset with a window of 30. Every ledger was over its limit at once.

**Cause.** The longest declared window was applied to all payments, also to those that had lapsed before the declaration.

**Fix.** A payment lasts for the longest window that the ledger had when it was made. A later dataset counts it for its own window too, but only once it has rows of that payment's days, and only against its own jobs.

**Cost.** The books keep one more number for each day on which a longer window shared the ledger. A new dataset that is filled with old days may still find its budget spent, as those days did bear the jobs.

**Tests.** The last two of `tests/exposure/test_sharing.py`.

# A correction skipped the order of exports, and left its date behind

**Found by** an independent test of the clients and connectors. The second half came from reading the code.

**How it showed.** A day had a full export, and a `replace` that was then corrected to `--op add`. The addition was taken, though the export had its lines. And a withdrawn export's date still refused older loads.

**Cause.** The site kept only the newest date. It could not tell which date held before the corrected load, so it compared the correction with none.

**Fix.** The site keeps the dates as they were before the last dated load, which is the only one that can be corrected. A correction is compared with those, and puts them back. Working them out from the committed loads would have missed dated batches, whose dates a later export replaces. It is done only for a load that 0.11.0 saved.

**Test.** `tests/inputs/test_counted_once.py`.

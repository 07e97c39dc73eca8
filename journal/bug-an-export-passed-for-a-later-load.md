# An export passed for a load that came after it

**Found by** an independent test of restores.

**How it showed.** Replaced machines took one load before the live site's full export, and one after it. The site resumed as reloaded without the second.

**Cause.** All that the site had saved since its loss began counted as later than every lost change, and that loss was dated by the oldest of them.

**Fix.** An export [covers a change](proof-of-a-repeat.md#what-has-the-same-effect) only if it came after that change's note arrived, or is later by the sites' median clocks.

**Test.** `test_an_export_stands_in_only_for_the_loads_that_old_machines_took_before` in `tests/backup/test_strays.py`.

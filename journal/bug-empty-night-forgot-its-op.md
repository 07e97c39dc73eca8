# The late export of a night that adds replaced rows

**Found by** an independent test of the clients.

**How it showed.** `nightly --op add` found no files. The rerun without `--op` then replaced whole rows. Also, an empty
night beside `done/plays-DAY.csv` was not sealed.

**Cause.** An empty night recorded nothing. Any data file below the folder counted as another layout.

**Fix.** It saves an empty load `NIGHT@add`. Under the night's own id, the export would have been a correction, which
later loads stop. A file in a subfolder that is named after another day is no sign.

**A gap.** An independent review found that a second empty run forgot the op again, and that an empty night's record let its
late export pass the check of its name. The op is now looked up first, and only a night with rows is exempt.

**Test.** `tests/inputs/test_nightly.py`.

**Cost.** `rows loads` lists the empty load.

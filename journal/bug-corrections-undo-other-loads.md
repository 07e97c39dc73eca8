# Corrections and overlapping loads destroyed acknowledged rows

- **Found by** independent, model-run tests of loading, row storage and jobs.
- **It showed** with exit code 0 in each case:
  - `--correct`, run again after a failure, dropped a load that had come between; its undoing overwrote batches that came after its reading;
    and a first export that was still sending overwrote its correction.
  - Of two overlapping `--as-of` loads the older won, and an export with unchanged lines kept its old date. Two overlapping `add` loads of a growing folder counted twice.
  - `--correct` claimed to take back a `--full` load, and `--full` on a load that others had followed dropped nothing.
  - A job that waited for a seal took in half of a correction. A refused load still added its items.
- **Cause.** Every rule was checked once, when a load began, and not in the entry that changes rows. Items were added before even that.
- **Fix.** `rows/guards.py` is asked by `Begin`, by every batch's `Record`, and by the entry that ends an undoing. A correction stops the load that it corrects,
  and an addition stops a rival that has no batch yet. A label is unsealed from a load's first new batch until it is finished. A load with unknown items is first begun on trial.
- **The same mistake elsewhere.** Two overlapping `--full` loads left a mix of both, and a plain load could lose its first half to a full one. The earlier one is now stopped.
  A loader with `--correct` also answered any conflict by correcting, which would have let a stopped export correct its own correction.
- **Weighed and dropped.** Letting an undoing read again and go on beside other writers: an `add` on top of a wrong row hides that row from it.
- **Old entries** are applied by the old rules, since they lack `Record.site_us` and `Begin.today`. `rows/takeover.py` derives the new records from the receipts.
  The first attempt did that for each old entry, which kept an upgraded site down for minutes; `commands/former_loads.py` now has the old rules.
  It also guessed whether an old correction had ended, where a rerun now reads the rows, and took the wrong label for a load that named none.
- **Test.** tests/inputs/test_overlaps.py.
- **Cost.** A load can be refused half way, where it used to end with wrong rows. Its seal then waits for the way on that the message names.

# A late night replaced a later one, unless its date had dashes

**Found by** independent tests of the clients and of the connectors.

**How it showed.** In a dataset without a window, with nights named like `20260105`, Monday's late export replaced Tuesday's rows. The exit code was 0.

**Cause.** Only a name of the form `2026-01-05` gave the load a date, and a load without one is never late.

**Fix.** Any date with the year first counts, wherever it stands in the name. A name that looks like a date in another order, such as `05-01-2026`,
is refused unless `--any-day` is passed, since either reading would be a guess. Where the name is not just a day (`monday`, `2026010502`), a night
without files is saved as an empty load. Its late export is then a correction, which is refused once another load has followed.

**Test.** `tests/inputs/test_nightly.py`.

**Cost.** A night that an earlier release loaded gets its date only when it is run again.
Nights named with the day or the month first must be renamed, or need `--any-day`. If `nightly` never ran for a night whose name
gives no earlier day than the last one's, nothing tells that it is late.

# A second matrix silently replaced the first one's rows

**Found by** an independent test of the clients. The manual had admitted it.

**How it showed.** Two files of 40 and 30 different users were loaded in turn. Both commands exited with 0, and 40 rows were left.

**Cause.** A matrix's keys are its row numbers, which start at 0 in each load. Only the caller knows whether two matrices have the same users.

**Fix.** The loader declares its numbered keys, and the site refuses a `replace` whose keys have rows, unless `--same-users` is passed.
It looks the keys up, since a mark on earlier loads would miss matrices that earlier releases stored, and tables with numeric ids.
Of two matrices that are open at once, the log refuses the second commit.

The last matrix with the same prefix decides whether the caller has said enough: it has the same lines or id, or another `--as-of`, which declares a series of exports.
My first version lacked that last case, and broke an earlier test of overlapping exports. It also let any earlier load of the id vouch, so an
independent test could overwrite another matrix by correcting one without its prefix.

Looking up every key would read the whole dataset within one request. Two matrices always share their first keys, so the site looks at 257 at most.

**Test.** `tests/inputs/test_row_numbers.py`.

**Cost.** A program that replaces a matrix with a newer one must pass `--same-users`, `--as-of` or `--full`.

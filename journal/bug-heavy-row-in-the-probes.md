# A heavy row can be read off a large site's probes (open)

**Found by** an independent, model-run test of the fix that gave the probes their present noise.

**How it shows.** Three sites have 40,000 rows of ones each, at k = 8, and one more user has 7 items about 20 times or more. From that site's `variance` message alone, the 7 items came back with their
proportions: in 5 of 5 first jobs and 3 of 3 nights where the site's other rows use only 100 items, and in 6 of 9 pairs of nights around that user's erasure. Rows of ones, counts of 7 or less and a site of
5,000 rows gave nothing. Neither did release 0.2.0, so the change that bounded the small messages caused it. That change stays, since before it ordinary rows could be read off `gram`.

**Cause.** `_cover` in `privacy/report.py` counts the other rows' parts of the probes as noise. A reader can take those out, by projection or by subtracting another night. At a large site the cover then adds nothing.

**Tried.** Giving no credit for the other rows is one line. It changes every private job's bits, and should raise reported costs. Its one run of the private tests was stopped before it gave a result, so it is not in.
Scaling each row's part of the probes down to what the noise alone covers is untried.

**Test.** `test_a_heavy_row_cannot_be_read_off_the_probes_of_a_large_site`, which is expected to fail.

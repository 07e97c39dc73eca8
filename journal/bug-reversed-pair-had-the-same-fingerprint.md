# A pair and its reverse often had the same fingerprint

**Found by** an independent test of the connectors.

**How it showed.** Where users and items share their ids, a correction that turned `a,b` into `b,a` was taken for a rerun, for one pair in four. The wrong line stayed.

**Cause.** A line's fingerprint was the product of the same hash of its user and of its item, and only the lowest bit told the two apart.

**Fix.** A load also has a `checksum`, which sums a hash of each whole line. Two loads have the same lines if their fingerprints agree, and their checksums
too where both have one. Replacing the fingerprint would have needed the old one anyway, to know the reruns of stored loads. This way, loaders of
earlier releases also go on working.

**Test.** `test_a_pair_that_is_turned_round_is_another_line` and its neighbour in `tests/inputs/test_corrections.py`, and `test_staging.py`.

**Cost.** One more hash for each line. A load that was stored before 0.8.0 has no checksum, so such a correction of it is still taken for a rerun.

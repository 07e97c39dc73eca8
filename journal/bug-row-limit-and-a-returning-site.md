# `--max-row-change` was blind to a site that returned

**Found by** an independent, model-run test of absent sites. It came back with a tenth of its rows,
and readers got the version.

**Cause.** Only the sites of both versions were compared.

**Fix.** A manifest carries each absent site's last number in `absent_rows`.

**Test.** `tests/versions/test_latest.py`.

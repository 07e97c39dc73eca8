# Null figures were read as numbers

**Found by** an independent test that followed the manual through a week of nights.

**How it showed.** On a private version with a long tail, `fraud_score` gave 1.5 to real and random users alike, and `version report` ended in a TypeError.

**Cause.** `resolved_entries` is null both without noise, where every entry is resolved, and when noise hides it. The fraud score took null, and also 0, for 1. The report formatted it.

**Fix.** An unresolved item counts as fraud only if the version shows that honest rows have few. The case that showed it now gives 1.00 for random rows and 0.50 for honest ones.
A search for the readers of each optional figure found one more: the status page printed "null of the entries".

**Tests.** `tests/scores/test_unusual_versions.py`, and a test in `tests/versions/test_model.py` that renders the report with each optional figure null in turn.

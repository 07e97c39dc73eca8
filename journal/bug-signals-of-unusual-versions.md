# Two signals for bots failed on unusual versions

**Found by** an independent test of the clients.

**How it showed.** At `resolved_entries` 0.96, a row of unknown items had a fraud score of 1.31, where the manual gives 1.5. After `--no-centre`, a row of rare items was not listed as such.

**Cause.** The weight of unknown items faded from 1 on, and not only under 0.9. Popularity was the published mean, which an uncentred version lacks.

**Fix.** The weight follows the manual. Without a mean, an item's popularity is the length of its loadings times the deviations, since the components then hold the mean.

**Test.** `tests/scores/test_unusual_versions.py`.

**Cost.** Fraud scores jump if `resolved_entries` crosses 0.9 between two versions.

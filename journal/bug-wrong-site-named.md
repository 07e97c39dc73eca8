# A waiting job named the wrong site

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** While a job waited for one site's seal, the other sites' status pages blamed the home. The refusal at the deadline did not mention the seal, so submitting again failed the same way.
And when one site's rows had no copy on a live node, the refusal named the healthy site.

**Cause.** Each site named those whose message or directive it awaited. That is only the next link in a chain of waits, and between two sites the chain is a circle. Only `job why` asked the sites for their own account.

**Fix** (`jobs/holdups.py`). A site that has waited for a seal, a cutoff or a declaration for 2 s, or has kept failing for that long, says so in its report. The home's directives carry all such holdups on.
The status, its problems and the refusal then name those sites, with their causes and advice. A site that does not answer still comes first.

**Not chosen.** The status could ask every site, as `job why` does. But an open status page would then spend a waiting job's byte cap all night. Reports go out only on a change, and each change makes the next one wait a quarter longer.

**Tests.** `tests/jobs/test_holdups.py`.

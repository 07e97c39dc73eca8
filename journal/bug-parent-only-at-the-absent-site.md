# Jobs without a site waited for a parent that only it had

**Found by** an independent, model-run test of absent sites. A cut-off site's rollback got through,
but not the version that it chose. Every job without that site ran into its deadline.

**Cause.** An awaited choice was the parent, wherever its version was.

**Fix.** The voters say which versions they keep. If none has the chosen one, the job starts afresh,
as it does when no site has it.

**Test.** `tests/jobs/test_outages.py`.

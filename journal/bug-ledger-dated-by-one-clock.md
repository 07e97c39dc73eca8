# One node's clock dated the audit ledger

**Found by** an independent, model-run test of the core.

**How it showed.** With the gateway's clock a day behind, an audit since a job's submission showed none of its bytes.

**Cause and fix.** Lines and segments took the node's own time. They now take the site's.

**Test.** `tests/border/test_ledger_time.py`.

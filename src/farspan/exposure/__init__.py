"""The privacy budget: what a site's jobs have spent, and what the next job may spend.

docs/exposure.md has the rules. A *bill* records what one job paid, a dataset's *books* hold its
bills, and a *ledger* joins the books of all datasets that share a site's limits. Every site also
records, or *witnesses*, what the others paid, so that restoring a site refunds nothing.
"""

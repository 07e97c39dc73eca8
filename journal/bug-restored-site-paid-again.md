# A restored site paid again for jobs that no longer counted

**Found by** the private fault campaign, which it failed now and then. An independent test of a recorded load found the case with a window.

**How it showed.** A restored site had "9.6 of 10 spent" where another had 0.35, so jobs were refused until its admin renewed the budget again. It had also forgotten `exposure separate`.
With a window, a site that had forgotten nothing was charged for every job twice, if another site had rows dated tomorrow.

**Cause.** The other sites record every job, but knew nothing of this site's renewals, or of when it joined. So it paid for all that they had seen.
And each site files a job under the last day of its own rows, while the sums were compared day by day.

**Fix.** A site leaves a *statement* with every other site whenever its admin renews, separates or shares a ledger, and after it joins (`jobs/statements.py`).
The statement lists the jobs that the site knew of, and what still counted of them. After a loss the site pays for all that it forgot, as before, and then counts only that balance and the jobs since.
Any statement gives a true upper bound, so the order in which the sites answer does not matter. Jobs that a site has only heard of go into its statement once all others have confirmed that it lost nothing.

Another site's record is now moved to this site's days, job by job, before the sums are compared.
A job that resumed after a renewal also got a second bill, and so was recorded twice for a restored site to pay. It now keeps its first.

| rejected | why |
| --- | --- |
| Capping the charge at the limit | The site would still have nothing left. |
| Telling only the time of the renewal | The sites' clocks need not agree, and a job may span that time. |
| Telling only the sums at the renewal | What one site alone had paid would hide later jobs, and so refund them. |

**Cost.** Each site keeps the others' statements, at about 100 bytes for each job. `exposure renew`, `separate` and `share` wait up to 5 s for the other sites.
A site that is lost before any other has its statement pays as it did before.

**Tests.** `tests/exposure/test_statements.py`. The campaign again holds a restored site to its limit, and no longer excuses a refusal for what was spent before a renewal.

# A sound restore could not resume, or froze the nodes

**Found by** an independent test of restores.

**How it showed.** A lost correction to no lines was listed for ever. So was a quarantine whose row a later full load had dropped, since the site refused it. With 5,000 quarantines kept and 3,800 lost, `site resume` froze each node for 10 to 13 s.

**Cause.** The empty repeat had nothing to correct, so it got no note to compare. A quarantine needed a row. And each lost quarantine was compared with notes that were made anew from all the others, on the event loop.

**Fix.** An empty correction is asked for only while the site has lines under its id. A site with an open loss takes a quarantine of any key. The comparison is linear, and runs on a thread.

**Test.** `tests/jobs/test_proofs.py`.

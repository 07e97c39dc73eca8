# The ceilings get nights refused beside heavy users

This bug is open.

**Found by** an independent test of the ceilings on releases, on real nodes.

**How it shows.** With 100,000 users of 10 items and 3,000 of 2,500, every night is refused at a cost of about 3%, and an accepted one truly misses 2.2%. Release 0.7.0 committed them and missed 0.2%. Widely spread lognormal lengths do the same.

**Likely cause.** The ceiling on breadth follows the median row, so the rows that carry most of the variance are held to a tenth of theirs. The cold job's epsilon fell from 4,100 to 670.

**Why the ceilings stay.** Without them a component could be one user's row, which is worse than a refusal. No fix has been tried yet.

**Test.** `tests/known/test_heavy_users.py`, as an expected failure.

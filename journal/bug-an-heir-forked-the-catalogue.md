# An heir added items before it had the retired owner's

**Found by** an independent test of the operator's tools.

**How it showed.** Two sites had other items in the same columns, every job was refused, and the remedy dropped all of the heir's rows.

**Cause.** The heir owned the dataset at once, and only a site with a loss had to catch up before it declared anything.

**Fix.** An heir must too. Until then, adding items exits with 75, and `farspan nightly` lets their entries wait, as at any site that may not add them.
At first it kept trying instead, which failed the whole night's load.

**Cost.** An heir adds no item until every remaining site has answered once.

**Test.** `test_an_heir_adds_no_item_before_it_has_the_owner_s` in `tests/backup/test_joining.py`.

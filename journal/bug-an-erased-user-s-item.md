# An erased user's item joined the catalogue

**Found by** the project's own records.

**How it showed.** A file still had the lines of a user who had been erased. The load left them out, but an item that only those lines had was added, and every site got its name.

**Cause.** The loader adds items before it sends any row, and only the site knows the erased keys.

**Fix.** The loader asks its site which of the users with unknown items are erased, and adds only the other users' items. The same rule sets the width of a dataset with numbered columns, and holds for each day of a history.
Adding items after the commit was rejected, since a sealed job could then start without them.

**Cost.** One more request in a load with new items. If the dataset has had an erasure, the loader also reads its sorted batches once more, and sends the keys of the rows that have new items.

**Left.** An item stays if its user is erased after the loader has asked. The name is also among the site's own awaited items, which no other site sees.

**Test.** `tests/inputs/test_erased_items.py`.

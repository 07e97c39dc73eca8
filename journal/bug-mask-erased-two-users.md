# A pandas mask erased the users 0 and 1

**Found by** an independent test of the clients.

**How it showed.** A column of booleans, passed to `rows.erase` in place of keys, erased the users `0` and `1`.

**Cause.** Python's `bool` is an `int`. Only numpy's booleans were refused.

**Fix.** `Texts.of`, which packs every key and item name, refuses booleans.

**Test.** `tests/rows/test_slips.py`.

**Cost.** None.

# Named tuples lost items

**Found by** an independent test of the clients.

**How it showed.** With `ignore_unknown`, rows from `itertuples()` silently lacked items such as "hip-hop".

**Cause.** pandas renames a field that is no identifier to its position, as in `_1`.

**Fix.** Such a field is refused.

**Test.** `tests/client/test_as_loaded.py`.

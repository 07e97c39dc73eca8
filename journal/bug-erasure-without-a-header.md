# An erasure without a header took line numbers for users

**Found by** an independent test of the clients.

**How it showed.** pandas wrote `index,user` without a header, and `ingest --op erase` erased the users who were named like the line numbers. In a list with notes after some keys, the bare keys at the top were dropped as a title.

**Cause.** Both rules came from tables of entries, where the user comes first and a record has two fields.

**Fix.** Without a header, an erasure needs `--user-column`, unless the lines have values and the first column could not be line numbers. A first try let any repeat in that column settle it, and a review broke that with one request for two accounts. A line that could be one key is never skipped.

**Test.** `test_an_erasure_guesses_nothing` in `tests/inputs/test_no_guesses.py`.

**Cost.** An erasure from such a table of entries needs `--user-column 1`.

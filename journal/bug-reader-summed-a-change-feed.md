# The model summed the deleted lines of a change feed

**Found by** an independent test of the clients.

**How it showed.** `model.transform` scored a table that `ingest` refuses, with its deleted lines.

**Cause.** The list of marker columns was in a module that needs Arrow, and the reader did not use it.

**Fix.** Both take the markers from `inputs/markers.py`.

**Test.** `tests/inputs/test_programs.py`.

**Cost.** A reader looks at each value of a marker column.

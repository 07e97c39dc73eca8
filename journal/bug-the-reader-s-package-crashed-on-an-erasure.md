# The reader's package crashed on an erasure

**Found by** an independent test of the clients.

**How it showed.** Erasing a key without a row saved the erasure, and then raised `ModuleNotFoundError`. So did loading a Parquet export.

**Cause.** The check for misspelt keys and the Parquet reader both need pyarrow.

**Fix.** Without pyarrow, an erasure skips that check, and a Parquet export names the package to install. The reader's README now says both.

**Test.** `tests/client/test_reader.py`.

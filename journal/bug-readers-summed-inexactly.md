# The model object scored an item that was bought and refunded

**Found by** an independent test of the clients.

**How it showed.** The lines 19.99, 4.99, -19.99 and -4.99 load as no entry, but the model object summed them to -1.8e-15. Under `binary` that is a whole entry, and under `log1p` it refused the table.

**Cause.** scipy adds duplicates in floats, and the nodes add them exactly. The nodes' kernel is not in the reader's package.

**Fix.** Groups of three or more entries are added with `math.fsum`, unless all values are whole numbers.

**Test.** `tests/client/test_as_loaded.py`.

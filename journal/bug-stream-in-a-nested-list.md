# A retried stream in a nested list loaded only its rest

**Found by** an independent test of the clients.

**How it showed.** After a load of `[[stream]]` had failed, its retry saved the rows that were left in the stream.

**Cause.** The loader flattens nested lists, but its watch over failed streams looked only at the outer one.

**Fix.** Both use the same function.

**Test.** `tests/inputs/test_repeats.py`.

**Cost.** None.

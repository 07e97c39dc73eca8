# Standardised picks were wrong in extreme units

**Found by** an independent test of the clients.

**How it showed.** With values near 1e22, every standardised pick had the value 0.

**Cause.** The deviations were squared in float32.

**Fix.** They are first divided by the largest.

**Test.** `tests/client/test_as_loaded.py`.

# Nights were refused after the item behind a component was withdrawn

**Found by** an independent test of the engine.

**How it showed.** Every warm open job ended with "its components are orthonormal only to 0.0015", whatever its seed. A cold job on the same rows was right.

**Cause.** The parent's loadings on unused items are zeroed, which left a basis vector with a square of about 0.001. The result needed that vector with a large weight.
B'B is rounded to an absolute 2^-18, but the test for a fragile mix measured each weight against its vector's own length, and so saw no danger.

**Fix.** A mix is also fragile if its plain weights are large (`ritz.magnifies`), with the same limit. The job then measures its Gram matrices again in float64.

**Cost.** Such a night may take one more round.

**Tests.** `tests/algorithm/test_shrunken_rows.py`.

# Two hundred clicks were stored as -56

**Found by** an independent test of the clients.

**How it showed.** `Batch.from_matrix` of an int8 COO matrix with 200 ones in one place gave -56.

**Cause.** scipy sums duplicates in the matrix's own type as it converts COO to CSR.

**Fix.** The values become float64 first.

**Test.** `tests/rows/test_slips.py`.

**Cost.** A temporary copy of a COO matrix's values. Repeated booleans now count once each.

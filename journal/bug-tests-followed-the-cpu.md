# Private tests passed or failed with the CPU

**Found by** two full test runs on a Xeon with AVX-512.

**How it showed.** Ten tests of private jobs failed, and one expected failure passed, although the solver had not changed.

**Cause.** Nodes pin OpenBLAS to one kernel, but the tests' own processes did not. Another kernel gives other last bits, and those redraw a job's noise.

**Fix.** `tests/conftest.py` pins the kernel as a node does. No limit or seed changed. It costs the product nothing.

**What stays open.** This makes the tests repeatable, but the other draw was a fair one, so its failures are real. `tests/known/test_other_draws.py` shows the first two kinds under the pinned kernel. The failures include these:

| test in `tests/privacy` | result with the SkylakeX kernel |
| --- | --- |
| `test_creeping_trends.py` | A night missed 0.82%, and stated 0.33%. |
| `test_outsized_rows.py`, `test_trends.py` | A total variance was 16.3% off. |
| `test_ceilings.py` | An error in the ratings was 0.28, for a limit of 0.15. |
| `test_ratings.py` | The resolved items fell from 90% to 74%. |
| `test_check.py`, `test_search.py` | Nights stated costs of 1.1% and 1.5%, for a limit of 1%. |

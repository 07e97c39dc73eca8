# A plan spent more than a twentieth of the budget

**Found by** an independent, model-run test of what crosses the border.

**How it showed.** With `--idf`, one `farspan job plan` spent 5.8% of the default budget, and 6.3% under `epsilon = 13`.

**Cause.** Only the passes were kept within the twentieth. Up to four counts of the items came before them, each with a fixed share.

**Fix.** Before the first forecast, `Outlet.release` gives no release more than two thirds of what is left of the twentieth. The rule for rare items also reuses the IDF's count, where it had released the same sums again. Both cases now spend 4.7%.

**Cost.** A cold job with both an IDF and a column such as years has noisier sums of the items. Under an epsilon, either of the two is enough.

**Test.** `tests/privacy/test_release_limits.py::test_a_forecast_spends_under_a_twentieth_of_the_budget`.

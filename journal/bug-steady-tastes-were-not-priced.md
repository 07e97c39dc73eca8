# Nights missed steady tastes that outlasted the leaders

**Found by** an independent, model-run test of private figures against exact PCA, on real nodes.

**How it showed.** The 30 largest of 92 tastes faded, so that two unchanged ones became the first components. Every later night missed 9% of the variance, and stated 0.3%.

**Cause.** A night looks only for directions that have risen. That is enough only while its components stay above all that was outside them before.

**Fix.** A version keeps that upper edge in `Lookout.edge`, which is the weakest spare's variance unless a search has measured it. Directions at the edge count as rivals in the cost. If they could gain more than `loss`, the night makes five passes from eight random directions, takes in what it finds, and lowers the edge. A night that cannot afford this states the rivals' cost. The case now finds both tastes, misses 1.0%, and states 0.7 to 1.0%.

**Cost.** Such a night makes six or more further passes, for about 0.35 of exposure. A quiet night pays nothing. A search in every night would not depend on a stored figure, but a year of them would use up the spare exposure.

**Still open.** While two dozen leaders sink slowly past a steady taste, one night missed 1.1% and stated 0.4%. Five passes cannot separate such near ties. `tests/known/test_understated_costs.py` has it.

**Test.** `tests/privacy/test_check.py::test_nights_find_or_price_a_steady_taste_that_outlasts_the_leaders`.

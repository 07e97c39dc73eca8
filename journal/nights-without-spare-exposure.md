# Nights without spare exposure, and an attempt on three low costs

None of the changes below is in the source. They need a new arithmetic `VERSION`, which redraws all private noise. With the changes and that redraw, 13 of the about 700 tests that ran failed. Those failures were not diagnosed.

## Good nights are refused

**How it shows.** `benchmarks/realistic_nights.py counts --seed 1601` has 5 good nights refused on real nodes, and 9 in one process.

**Cause.** A night of a 30-day window has a usual exposure of 0.177, but a quiet one spends 0.237. Its pass takes 0.092, while the fresh search, the hidden parts and the closer look come out of the spare exposure. After a cold job that spent 4.0, that is gone by the tenth night. The measurement of crowds needs only 0.002 to 0.009, but is then skipped, and `unseen_cost` rises to 4 to 9% for a true miss that is mostly 0.16%. Later nights inherit the raised cost.

**Attempt.** In `Course.run`, a night's pass gave up exposure until one usual night's was spare. It kept at least 0.015 and a tenth of the usual exposure, or half of its own if the catalogue had changed. Crowds were also measured whenever that could avert a refusal, and further passes needed less spare exposure. Five sequences in one process then had no refusal in the nights that were read: four of `counts`, on three seeds, and one of `crowded`. Three of them began with no spare exposure. The worst night missed 0.34%. This was not run on `thin` or on real nodes.

## Costs that are too low

| case | cause | attempt |
| --- | --- | --- |
| Many light users join. | The residuals point along one new direction, and have 0.8 of the last component's variance. The price assumes 0.12. The search's noise shows that direction a fifth too weak, or the search ends before it has found it. | The search started from the residuals, allowed for its noise, and priced what it found in them. In 12 draws, nights that missed 1.2 to 1.4% stated 0.8 to 1.9%, and 2 were still outside their bound. Without that, 4 of 5 were. |
| The leading tastes dissolve. | Among near ties, four noisy passes reach 0.65 of the last component for a true 1.13. The night then lowers the stored edge from 4.2 to 0.9. | Eight passes whenever the edge tops the components kept the bound in 12 draws. But in an early form, two nights stated 17 and 31% for 5 to 6%, and spent their whole allowance. |
| A trend grows slowly in long rows. | The best spares have residuals over twice as long as the components', and nothing measures those. The search stays at 0.58 for a true 0.85. | None. The price would have to release the spares' residuals too. |
| A few new far rows lie beside years. | Telling one row from none takes a mu squared of about 25. A night of a year's budget has about 2 in all. | None. |

The nights whose heavy-tailed variances were over twofold off all stated costs of over 90%. Their release without a cap had a deviation of 2 to 5 times the variance, so it could not tell a true fall from one that the caps had made.

# An attempt on three low costs

None of the changes below is in the source. They were tried together with an early form of [the fix for nights without spare exposure](bug-nights-without-spare-exposure.md), and with a redraw of all noise. Then 13 of about 700 tests failed, and those failures were not diagnosed. [Another draw alone](bug-tests-followed-the-cpu.md) fails about as many.

## Costs that are too low

| case | cause | attempt |
| --- | --- | --- |
| Many light users join. | The residuals point along one new direction, and have 0.8 of the last component's variance. The price assumes 0.12. The search's noise shows that direction a fifth too weak, or the search ends before it has found it. | The search started from the residuals, allowed for its noise, and priced what it found in them. In 12 draws, nights that missed 1.2 to 1.4% stated 0.8 to 1.9%, and 2 were still outside their bound. Without that, 4 of 5 were. |
| The leading tastes dissolve. | Among near ties, four noisy passes reach 0.65 of the last component for a true 1.13. The night then lowers the stored edge from 4.2 to 0.9. | Eight passes whenever the edge tops the components kept the bound in 12 draws. But in an early form, two nights stated 17 and 31% for 5 to 6%, and spent their whole allowance. |
| A trend grows slowly in long rows. | The best spares have residuals over twice as long as the components', and nothing measures those. The search stays at 0.58 for a true 0.85. | None. The price would have to release the spares' residuals too. |
| A few new far rows lie beside years. | Telling one row from none takes a mu squared of about 25. A night of a year's budget has about 2 in all. | None. |

The nights whose heavy-tailed variances were over twofold off all stated costs of over 90%. Their release without a cap had a deviation of 2 to 5 times the variance, so it could not tell a true fall from one that the caps had made.

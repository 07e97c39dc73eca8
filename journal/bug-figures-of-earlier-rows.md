# Private figures that were not those of tonight's rows

**Found by** an independent, model-run test of private figures against exact PCA, on real nodes.

| how it showed | cause | fix |
| --- | --- | --- |
| After a change of units, the total variance stayed 9,400 times too high. Stale variances also made the cost of a 73% miss near 0. | A fall of any size could be excused as a tail of rows at the old bound. | Such a tail counts for at most half of what the night has measured. |
| Beside a year of birth, a night on the same rows stated variances 13 times too high. | The floor under the values that scores are divided by was taken for the parent's variance. | The parent's stated variance is used where that floor applies. |
| Beside incomes, residuals were 20 to 360 times too low. | The components' products with each other are not measured, and were guessed from the wrong release's noise. | They go by the noise of Rayleigh-Ritz, so such residuals are empty. |
| After values rose by 30%, `resolved_entries` was 0.85 for 0.999. On a long tail it was 0.025 too high. | Masses that lag were divided by tonight's total. | The masses of the parent's published items are first scaled to tonight's sum over them. |

Using tonight's masses of tonight's published items was tried first, and was 0.03 too high: the same noise had chosen the items.

**Cost.** Residuals are empty beside a column in far larger units. A total of which unseen rows truly hold over a third is stated too low by a night.

**Tests.** `tests/privacy/test_check.py`.

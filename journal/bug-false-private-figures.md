# False ratings, variances and shares under `private`

**Found by** independent, model-run tests of answers against exact PCA, and of large jobs. The forecast was in the project's own records.

| how it showed | cause | fix |
| --- | --- | --- |
| With one site in other units, items that no row had were rated 0.9997. | Capped scores do not sum to zero, so the mean's noise got into every line. So did the start and Rayleigh-Ritz, and the errors knew of none of it. | Products are centred on the shrunk mean. Where a tenth of the items without a sign of rows rate over 0.68, and their counts are those of noise alone, their lines set the errors of all. |
| The column with 99.99% of the variance was published as zero. | All components counted alike, also those that were only noise. | Those are not rated, and a line whose loadings stand far out of their errors is kept. |
| One large count left variances at 0.2 to 1.2 times the truth. | A loud row's variance is spread over all components, to hide its items. | Sites report how far that misplaces a variance, which `quality.variance_error` gives with the noise. Beyond 25% it raises the cost to 1% or more. |
| Residuals were several times off beside such a row. | The variances had the row in full, and the probes did not. | The probes' own variance is taken out. Residuals are empty where loud rows' parts matter. |
| `resolved_entries` swung from 0.82 to 0.97. | It summed the noise that had chosen the items. | Each site counts its entries, and adds noise of one long row. |
| A huge row's variance was 60% off, and the total 13%. | A row that was scaled down had lost the whole mean, which was then scaled up with it. | `privacy/loaded.py` gives that part back. |
| Rows that do not vary ended in `LinAlgError`, and a huge limit made passes without end. | A ridge below the rounding of a sum, and no bound. | A larger ridge, and at most 40 passes. |
| The forecast refused "18.57% or more" for a true 1.31%. | It took eigenvalues of a tenth of what the rows' length allows. | It takes all of that, on the k widest items' spreads. |

True variances beside a loud row would name that row's items, so they cannot be served. Setting the errors from the empty items in every job rated true cosines of 0.80 as 0.47, and doing so from 0.55 left CiteULike-a with 35% of its items for 61%.

**Cost.** A job whose variances a few rows falsify is refused by default. The forecast refuses far fewer jobs, so a hopeless one may spend its allowance first. Counting entries reads the tiles once more.

**Tests.** `tests/privacy/test_figures.py`.

# Nights published items that no row had

**Found by** two independent, model-run tests: one of private figures, and one of clients' records.

| how it showed | cause | fix |
| --- | --- | --- |
| After a fifth of the prices trebled, a large night published about 170 unused items, half of them rated over 0.7. | Noise had given them lines in the cold job. A search then merged its scouts into those lines, but not the scouts' noise into their variances. The lines were up to 7 deviations long. | A merge adds the scouts' errors to the variance of each unrated item that may have no row. None was published. |
| With a 7-day window, nights after a third cold job published up to 21 of 82 unused items, rated up to 0.89. | A night took its parent's masses to have a quarter of tonight's noise, whatever they had. | A version states that noise in `privacy.mass_noise`. Nights then published the 5 items that their parent had, rated at most 0.58. |

A stricter rule for a night's new items was tried first, and changed nothing: the items were not new. Capping their ratings in large jobs, as small jobs do, rated true cosines of 0.78 as 0.58.

**Cost.** After a parent with little exposure, a night needs more rows before it adds an item.

**Still open.** A cold job with little exposure publishes about 1 in 20 unused items, with ratings of up to 0.58.

**Tests.** `tests/privacy/test_check.py`, the two about unused items.

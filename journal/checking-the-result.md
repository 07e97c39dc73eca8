# Checking a private result for what its solver cannot see

**Problem.** The cost was the largest of about ten models, each added after a failing case. All of them saw the rows through the solver's own caps, so whatever those hid counted as zero. [Four more cases](bug-hidden-rows-were-not-priced.md) missed 4 to 83%.

**Decision.** `algorithm/privacy/check.py` runs after the solver, on exposure that the solver cannot spend. It alone fills `Quality`, and assumes only bounds that every row is held to. It adds [a fresh search](fresh-search.md) and the rows' hidden parts (`hidden.py`) to the price of the residuals.

Split the rows' scatter into what the price sees, A, and the rest, H, which is positive semidefinite. The best k directions of A + H have at most those of A plus the trace of H. So the components miss at most what they miss of A, plus the trace of H outside them. That trace is one sum over the rows.

| option | result |
| --- | --- |
| One sum, with the row bound as its cap | Rejected on paper. Beside years the bound is 2,048, so the noise is several hundred times a component. |
| Clip each row's distance from the mean | [Built later](bug-nights-beside-years.md). It changes which rows the model is the PCA of. |
| Refuse every job with a centred column | Not built. Nearly all such jobs are right. |
| Sum the squares in bands that grow fourfold, and stop at the first that seems empty | Chosen. Usual data needs one small release. The lowest band's noise hides about 0.1% of the captured variance. |
| Add that whole sum to the cost | Rejected on paper: 50 users with a new item each would cost as much as 50 with the same one. A sum that stands out is followed by the Gram matrix of the hidden parts, at a mu squared of at most 2. |
| Take the check's exposure off every allowance before the solver plans | It redrew the noise of all jobs for no gain. Only a job with little to spare now plans without it. |

That sum is skipped where no row can have a hidden part, and where the cost is already 0.8, which allows any miss.

## What it cannot see

- About eight new far rows in a night. A cold job [sees a single one](bug-one-far-row-went-unpriced.md). The distance bound now clips them.
- A trend that has grown by under about twenty long rows, if the spares hold half of it.
- A variance that lies in a few dozen rows, in a night without spare exposure. The release without a cap then has more noise than the variance, so its interval corrects nothing.

## What is still a model

The search replaced the allowance for creeping trends, the search after sunk components, the price of trends in many rows, and the parent's cost of far rows. Counting `unseen_cost` against the limit had refused 11 of the 15 jobs of the small `thin` sequence. It now refuses none.

The models of `outside.py`, `crowd.py` and `price.py` stay. A night's pass has the noise of about 50 rows on each item, so it cannot show a crowd of twenty. It also finds only a few directions, while a flat spectrum loses a little along very many. A night that cannot afford to measure a weak component's rivals still keeps a dear parent's cost.

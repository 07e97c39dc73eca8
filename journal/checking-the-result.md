# Checking a private result for what its solver cannot see

**Problem.** The cost was the largest of about ten models, each added after a failing case. All of them saw the rows through the solver's own caps, so whatever those hid counted as zero. [Four more cases](bug-hidden-rows-were-not-priced.md) missed 4 to 83%.

**Decision.** `algorithm/privacy/check.py` runs after the solver, on exposure that the solver cannot spend. It reads only the parent's cost, as a reason to look closer, and assumes no bound but the row bound.

Split the rows' scatter into what the price sees, A, and the rest, H, which is positive semidefinite. The best k directions of A + H have at most those of A plus the trace of H. So the components miss at most what they miss of A, plus the trace of H outside them. That trace is one sum over the rows.

| option | result |
| --- | --- |
| One sum, with the row bound as its cap | Rejected on paper. Beside years the bound is 2,048, so the noise is several hundred times a component. |
| Clip each row's distance from the mean | Not built. It changes which rows the model is the PCA of, and every reader's check with it. |
| Refuse every job with a centred column | Not built. Nearly all such jobs are right. |
| Sum the squares in bands that grow fourfold, and stop at the first that seems empty | Chosen. Usual data needs one small release. The lowest band's noise hides about 0.1% of the captured variance. |
| Add that whole sum to the cost | Rejected on paper: 50 users with a new item each would cost as much as 50 with the same one. A sum that stands out is followed by the Gram matrix of the hidden parts, at a mu squared of at most 2. |
| Take the check's exposure off every allowance before the solver plans | It redrew the noise of all jobs for no gain. Only a job with little to spare now plans without it. |

The check is skipped where no row can have a hidden part, and where the cost is already 0.8, which allows any miss.

## What it cannot see

- About eight new far rows in a night. A cold job [sees a single one](bug-one-far-row-went-unpriced.md). Beside a centred column they can outweigh every component. `unseen_cost` now states that, and is therefore large for such data. It still refuses nothing.
- Anything in A. The older models of `price.py`, `crowd.py` and `outside.py` still price that part, and `solve.py` still fills `Quality` from them. In a chain with a creeping trend (`trials.chain(20144)`), 5 of 16 nights were outside their bound before this change, and the check does not address those.

## Next steps

1. Move the uncapped intervals of the variances and means into the check, and let it fill `Quality`.
2. Measure the components' products with each other there, so that residuals beside a large column are stated again.
3. Search from fresh directions in every job, and not only [when the components have sunk](bug-steady-tastes-were-not-priced.md). Delete each model of `price.py` that this replaces.
4. Count `unseen_cost` against the limit. Today it is 1 to 3% on unchanged small data, so step 3 must first make it smaller. Counting it as it is was tried: 11 of the 15 jobs of the small `thin` sequence were then refused, where 2 were before, and none missed over 0.23%.

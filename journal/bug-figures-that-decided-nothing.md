# Private versions stated less than they knew

A review of the known issues found three figures that a job had, and either did not state or did not act on. The tests are in tests/privacy/test_refusals.py.

## The cost

`privacy_cost` left out `unseen_cost`, though the limit applied to their sum. With the limit raised, a job stated 0.45% for a miss of 94%. It now includes it. The next night still starts from the part that was seen.

## Far rows

Beside a column such as years, a night committed with 56% missed for a stated 0.02%, because [no noisy count can see one row](unseen-far-rows.md).

- **Fix.** Each site sums exactly what the distance bound took from its rows, and tells the others the power of two over it, which widens the variances' bounds. If any site has lost a notable amount, all do the same for the parts inside and outside the components.
  The cost is what exact PCA would gain if all such rows were alike. A first rule priced the whole outside part, and an independent test had five unrelated heavy users refused at 4% for a true 0.03%.
  A site under a hundredth of the weakest component's value sends 0.
- **Why not a refusal at the site,** which needs no message? A job that accepts any cost would then state a false one, and the same job with a higher limit would not repeat its bits.
- **Cost.** The three numbers are outside the guarantee, and show about how far out one row lies. So a job under an `epsilon` keeps the noisy count, and counts what that cannot rule out as unseen. It is then nearly always refused until the column is centred.
  Without an `epsilon`, a night saves the 0.08 to 0.26 of exposure that it spent on counts.
- The night whose means left their bound was of a table in which 30 rows go blank. Those are far rows, which a night could overlook, and it now states no `mean_noise`. That is by reading, since the failing draw is gone.

## Variances without a bound

`variance_error` was null from 1 on, and such a job committed. It is now stated at any size. A variance whose lower end is 0 is measured again with four times the exposure, while that lasts. After that, its share counts as unseen.

At first that refused 6 cases of the catalogue, in which the variances were within 17%. Their lower ends were 0 only because the bands' sums of scores and of rows are very noisy if a component lies in a few rows, and those bound the centring.
One more small sum, of all scores under the row bound, bounds it far better. It takes a twentieth of the variances' exposure. A bound from the released mean's error did not do, as clipping makes that wide on heavy tails.

That share alone was not enough: beside a column of incomes, the sweep's job 8046 committed a variance that was 69% off, as the share was 0.5%. So the default limit now refuses any job without a bound. That was 1 of the sweep's 248 commits.
It also refuses a k over the rank of the rows, which committed before.

# A private night neither priced nor found a trend whose signs cancel

**Found by** the project's nightly benchmark. An independent, model-run test of clients found it with new users who bring new items.

**How it showed.** On `benchmarks/nights.py --policy private --rows 4e4 --columns 8e3 -k 32 --large --nights 45`, a third of the versions broke their bound, such as 1.8% missed for 1.1% reported.
Trends showed 9 to 80 nights late, or never.

**Cause.** A direction that the components do not touch leaves no residual. The price looked for those only in long rows, and a night's three scouts are too few and too noisy.

**Fix.** Each site finds its strongest directions outside the components, in five products with its rows scaled down to their 90th percentile of length, and tells only the variances.
Summed over sites they were 1.2 times eigenvalue k without a trend (2.4 under equal popularity), and 1.5 (2.6) with one. So a version keeps the first three, and a night goes by the rise.
If that is worth 0.15%, the night *hunts*: its spares start from noise, and get six masked, narrow passes out of the spare exposure. A rise that is left, or that no hunt could be afforded for, is added to the cost.
On that chain no version now breaks the bound. The sudden trend of 1.5 shows on its first night, and the creeping one at 1.35.

| tried | why it failed |
| --- | --- |
| Finding directions on half of a site's rows, and measuring on the rest | Half of a small site's rows do not show the trend. |
| Unscaled rows | Single long rows gave 2 to 3 at the small sites, and hid the trend at all but two. |
| Hunting without masks, as a large job's searches do | It found 2%, 35% and 66% of the trend, for 82 to 88%. |
| Taking any hunt for a success | One that failed then hid the trend for good. |

**Cost.** Ten products of width 28 in each private job, twice on a night that hunts, and a crossing's delay with 14 numbers from each site. A hunt spends up to 60% of what the job may spend beyond the usual: 0.26 on that chain.

**Left.** A trend under the sites' own strongest directions does not show: one of 1.25 times eigenvalue k did not, and stayed within the bound. The averaging loop cannot hunt, and a first job has nothing to compare with: both [price what they see](bug-understated-cost.md) only if they are dear anyway.

**Tests.** `tests/privacy/test_trends.py`.

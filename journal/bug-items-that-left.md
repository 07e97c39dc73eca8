# Items that had left the rows stayed in warm private versions

**Found by** an independent, model-run test of large jobs (withdrawn items), and the project's own records (erased users).

**How it showed.** 100 items of 50 to 200 rows were taken out of every row. Four nights later they were still rated about 0.9, and were recommended.
The items of 40 erased users kept their mean.

**Cause.** A night blends its parent with messages whose noise is 42 rows at each site. So it could not see that an item of 80 rows had gone, and no site can
tell by itself, as an item may live at other sites alone.

**Fix.** A private version keeps its pooled counts, and the sites' *shortfall*: how far their own counts lie below 0.4 of their even parts, summed over all items.
Each night first measures that against its parent's counts. A rise that a night's new rows do not explain makes the sites send their moments again with a first job's noise,
or as near as the spare exposure allows. An item that has then lost most of its rows has its line and mean scaled down to match, and is forgotten if it may have none. Smaller rises add up over the nights.
Popular items are forgotten on any night. The first job after a private version of an earlier release is cold.

| tried | why it failed |
| --- | --- |
| The shortfall of sums, from the published mean | Where values vary, 40 rows were 2.3 deviations of a first job's sums, but 9 of its counts. Models without a mean had nothing. |
| Forgetting every item that fell to a quarter | An independent, model-run test found seasonal items with up to 300 rows published as zero for many nights. |
| 0.75 of the even part | Usual nights moved it 15 times as much as at 0.4, and three of seven chains sent their moments again for nothing. |

A site could name the items that it lacks, but one row's erasure would then show its items. A cold job after each erasure would end the budget in days.

**Cost.** Two numbers from each site, twice a night, for 0.2% of the exposure and one more crossing's delay. Two bytes for each item that has spares.
A night that finds a rise spends up to 0.25 of exposure, or half of what it may spend beyond the usual, and the moments' bytes again.

## Without spare exposure

Where 0.07% of the items begin to fade each night, twelve recounts had used up the default budget's spare by night 80. A year of nights still fitted, as a night never takes from
the later ones. But from then on, only popular items were forgotten.

A night's version now also keeps, for each item, the count that its line was learned from, and an average of about 16 nights' counts. An item is forgotten once that average has fallen by four of its deviations, to
under a quarter and under two deviations. It takes about a month, and about 70 rows at three sites or 100 at six. The version's own count cannot serve as the earlier one, as it follows the nights' too closely.
It costs four more bytes for each item that has spares, and no message.

No rule can do it on the first night: an item of 75 rows is one deviation of that night's count. Half of the night's exposure would buy a recount with a deviation of 30 rows, at which
real items would be forgotten too. Rating all middling items low would be false for nearly all of them, and readers would still be offered the lost ones.

**Left.** Items of under about 20 rows are not watched. Where many items lie at the edge, as in a wide catalogue whose sites differ, it takes dozens of items to show.

**Tests.** `tests/privacy/test_departures.py`, and `tests/known/test_answers.py` for the first night without spare.

# The status page misled in five places

**Found by** an independent test of the page in a browser.

| how it showed | cause | fix |
| --- | --- | --- |
| A version that was rolled back was a green "committed". | The page did not read `rolled_back`. | It shows "rolled back" as a warning. |
| A site without a leader was said to copy a file again by itself. | The advice did not depend on the leader, which does the copying. | It names what the repair waits for. |
| The site was "healthy" after tonight's job had been refused at submission. | Such a submission never enters the table of jobs. | The site log keeps each model's last refusal, and status warns of it until the model has a newer job. |
| "Gateway n0" seemed to be this site's node. | Sites often use the same names. | The page shows `us/n0`. |
| Neither the page nor the report showed `unseen_cost`. | It was added after them. | Both show it beside the cost. |

Keeping refusals in a node's memory was rejected, since every node serves the page, and they would disagree.

**Tests.** `tests/page/test_site.py` and `tests/node/test_status_problems.py`.

**Cost.** A refused submission writes one entry to the site log. The new table makes the data folder version 8.

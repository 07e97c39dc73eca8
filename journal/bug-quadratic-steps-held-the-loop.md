# Quadratic steps held the event loop

**Found by** an independent test of the documented limits. No fault was needed.

A node has one event loop, which also sends the site log's heartbeats. A leader that is silent for 1.5 s is replaced, and a client that gives up on one node asks the next, which is then held too.

| how it showed | cause | fix |
| --- | --- | --- |
| With 500 datasets, one `farspan status` held each node for 15 to 23 s. | For each dataset, the members of its privacy ledger were found by a walk over all datasets for each member. | A shared ledger has all shared books, and twins are found through one table of links. The status lets the loop run between datasets. |
| With 1,000 models at four sites, `model list` took 27 s and changed the leader thrice. | For each model and site, it listed every declaration that the site lacks. | It looks up only that model and its dataset. |
| With two files in each day of seven years, an idle site lost ten leaders in 45 s. | At each tick, the compactor listed all files anew for each day. | The files are grouped by day once. |
| After a correction of a history of 3,660 days, leaders were held for up to 25 s. | Finding unused files, and planning a compaction, each went through all full loads, retirements and receipts for each day. | Each is grouped by day once. |

A node now logs every step that holds its loop for over 0.5 s, with the CPU time and the place, which a thread takes from the loop's stack. The metric of the loop's lag looks only once a second, and names no place.

**Tests.** `tests/limits/test_growth.py` counts the lines that each step runs at two sizes, so it needs no clock. `tests/limits/test_lag.py` has the log's line.

## What the benchmark then found

| how it showed | cause | fix |
| --- | --- | --- |
| An erasure of 20M keys changed the leader twice. | `np.unique` goes through a hash table, which took 1.7 s for a batch's million keys, on the loop. | A sort takes its place, on a thread. |
| Declaring 1,000 datasets and models at four sites took 540 s, and kept every leader's loop half busy. | A dozen duties wait for conditions that go through all datasets, and each was looked at after every entry of the log. | A condition that takes over 0.3 ms of CPU is looked at again only after a hundred times as long, or after a second. |

The second fix costs a site with a thousand datasets up to a second before it tells the others of a change.

# One loop over lazy parts

## Problem

In 0.1.0 a round ran through 127 functions in 19 files. Replay was written three times, a sum across
sites six times, and "textbook" was a flag in 16 files. The method could not run without sockets, so its
stop rule was tuned on a copy. Yet the old engine's overlap and recovery had to stay: strips flow
independently, and a lost node costs only its share.

## Options

| design | for | against |
| --- | --- | --- |
| A driver that sends typed tasks, as before | explicit | Each new quantity needs a task, a handler and a way to catch up. |
| Every node runs the loop eagerly, with collectives, as in MPI | reads like the method | A barrier at each product, and all nodes must replay to rebuild one's share. |
| Dask or Ray | well kept | A second scheduler, transport and trust model beside the site log; sums in no fixed order. |
| **Every node runs the loop, which only defines parts; the leader pulls on messages** | reads like the method; recovery is the ordinary path | Control flow is inverted, so each memory bound and each drop must be stated. |

Only the last was built. A part is a named function of a strip or shard, cached at its holder. A stored
message ends every chain of dependencies. There is no replay code: after a failure the loop runs again, stored
messages answer at once, and a lost part is computed when something asks for it. The same program runs on
`LocalSite`, a dictionary in place of the network.

Each fan-out has its own semaphore, and dependencies have no cycles, so a task that waits cannot hold a slot that its
input needs. The old engine had one pool of slots, and one deadlock of that kind. Parts are fetched compact and expanded
on the thread that uses them, so waiting tasks hold little.

## The state

The old state was W, the previous move and a forecast, all float32 and rewritten each round. Now the basis is the
rounded steps themselves, and the forecast is a small matrix applied to earlier messages. So a site rewrites nothing
until a restart. Keeping every step costs 1, 3 and 5 dense products in the first three rounds, against 1, 3 and 4.

Forty-eight random directions ride along in the Gram matrices, outside the Ritz step. They give the *current* residuals'
lengths, where 0.1.0 knew only the last step's. That replaced the guesses behind the rounding errors, and lets
settled directions skip a step.

Sending Gram matrices from all to all would save one of a round's four trips. On paper it adds 6 bits per entry on
Gowalla at k = 64, and over 20 at k = 200, so the coordinator stayed.

## What went wrong

| symptom | cause | fix |
| --- | --- | --- |
| Jobs differed from their twins, now and then. | Each owner rounded its own part of the strips' Gram matrices, and ownership follows measured speeds. One process with equal shares could not show it. | Round each strip's term, and sum integers. A test varies the shares. |
| Rank 2 stalled 0.1% short. | A step's column of pure rounding noise set the int8 scale of every row. | Steps stay in floats when the products are exact. |
| A range of 1e7 gave false eigenvalues after a restart. | The kept moves lay along the basis's near-null directions. | Project them, and drop those that cancel. |
| The same input then crawled. | Mixing float32 scores leaves 1e-7 of the dominant direction, which X' multiplies by 1e7. | Mix in float64 there. |

## Not built

Checkpoints of the scores. A lost shard needs one forward product for each step so far, and no backward product or
dense rotation. At three rounds that is less than a round. A checkpoint would copy 4 m bytes a row through the gateway
each time, which only jobs of ten rounds or more would repay.

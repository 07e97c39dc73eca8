# A recovery split a site that others could reach

**Found by** reading the limits of recovery.

**How it showed.** If the missing keepers were only cut off from the other nodes, `node recover` left two live halves.

**Cause.** It took the operator's word. Asking another site had been rejected, since elections would then depend on the links between sites.

**Fix.** Only this command asks, and no election does. The node connects to three nodes of each other site, which try their link for 5 s. If one reaches a gateway, the command is refused. Silence lets it go on, so it only costs those seconds. Like `node check`, the question has no data, and is not metered.

**Test.** `tests/node/test_recovery.py`.

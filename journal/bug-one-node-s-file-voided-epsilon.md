# One node's old configuration voided a site's `epsilon`

**Found by** an independent test of the operator's tools.

**How it showed.** Two of three nodes had `epsilon = 4`. When the third led, one job spent 281.

**Cause.** The leader pays by the limits in its own file, and the nodes compared only their policies.

**Fix.** Each attempt names the leader's limits, and a node with stricter ones refuses the job before anything is paid. Keeping the limits in the site log was rejected, as some node's file would still have to overrule it.
A job that runs while `site restart` changes a limit can now be refused, as it is for a change of policy.

**Test.** `tests/engine/test_policy.py`.

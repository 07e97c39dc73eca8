# A site that lost a job's messages went on under a new policy

**Found by** an independent, model-run reading of the code, and then shown on real nodes.

**How it showed.** One of three sites restarted during a job with another policy, and without its copies of the job's messages. These model-run cases each ran on real nodes.

| change | when | outcome |
| --- | --- | --- |
| `private` to `masked` | After some payments | The job was still waiting 40 s later. |
| `private` to `open` | Before or after the first payment | Refused for a "malformed" message, with advice to check the releases |
| `private` to `masked` | Just before the first payment | The same refusal, but only after many paid releases |
| `masked` to `private` | The same, with any cost accepted | The job committed, and clients could not read its version, whose manifest had nulls for numbers. |

**Cause.** The policy under which a job began was noted only among its messages. Those have two copies, and count as replaceable. A site's key for masks follows its policy, and the other sites kept the old key, so the masks no longer cancelled.

**A first fix was incomplete.** It compared the policy with the digest in the job's payments. But a site sends its key before it pays.
A payment of zero would have closed that gap, but the ledger would have taken it for a night, and for a job that can be repeated.

**Fix.** Before a job's first attempt, the leader writes the policy into the job's account at the border, which is in the site log. The first policy stands, and a node with another one refuses the job. The check of the payments is gone.

**Cost.** Each job takes one more entry of each site's log. A lease and an account have a new optional field, which nodes of 0.9.0 ignore. A job that 0.9.0 began has only its note until it resumes. No archive in `tests/stored` sets the field.

**Tests.** The last three in `tests/engine/test_policy.py`.

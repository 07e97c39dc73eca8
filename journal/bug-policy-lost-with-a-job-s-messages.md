# A site that lost a job's messages went on under a new policy

**Found by** an independent, model-run reading of the code, and then shown on real nodes.

**How it showed.** One of three private sites restarted during a job with another policy, and without its copies of the job's messages. As `masked`, the job was still waiting 40 s later. As `open`, it was refused for a "malformed" message, with advice to check the releases.

**Cause.** The policy under which a job began was noted only among its messages. Those have two copies, and count as replaceable.

**Fix.** Each payment in the site log already has a digest that covers the policy. An attempt is now refused if its job has paid under another one. Nothing new is stored, and it costs two more digests for each attempt.

**Test.** `test_a_site_that_has_lost_a_job_s_messages_still_knows_its_policy` in `tests/engine/test_policy.py`.

## Still open: before the first payment

A site tells the others its policy in its `start` message, and pays only after that. In between, only the note guards the policy. These model-run cases each ran once, on real nodes of three sites, of which one restarted.

| change | when | messages | outcome |
| --- | --- | --- | --- |
| `open` to `private` | After the plan, before any message | Kept | Refused, for the right reason |
| `private` to `open` or `masked` | The same | Kept | Commits |
| None | Just before the first payment | Lost | Commits |
| `private` to `open` | The same | Lost | Refused at the first release, for a "malformed" message |
| `private` to `masked` | The same | Lost | The same refusal, but only at the tenth Gram matrix, so after many paid releases |

No fix has been tried. The site cannot find its old policy in the pooled `starts`, since each site makes those by itself.
A payment of zero before `start` would put the policy in the site log. But the ledger counts any new payment as a night, so that needs a change there too.

`tests/known/test_changed_policy.py` shows it.

# A site that lost a job's messages went on under a new policy

**Found by** an independent, model-run reading of the code, and then shown on real nodes.

**How it showed.** One of three private sites restarted during a job with another policy, and without its copies of the job's messages. As `masked`, the job was still waiting 40 s later. As `open`, it was refused for a "malformed" message, with advice to check the releases.

**Cause.** The policy under which a job began was noted only among its messages. Those have two copies, and count as replaceable.

**Fix.** Each payment in the site log already has a digest that covers the policy. An attempt is now refused if its job has paid under another one. Nothing new is stored, and it costs two more digests for each attempt.

**Left.** Before a job's first payment, only the note guards the policy.

**Test.** `test_a_site_that_has_lost_a_job_s_messages_still_knows_its_policy` in `tests/engine/test_policy.py`.

# A refused job was published after a voter was wiped

**Found by** an independent, model-run test of absent sites. Two sites had refused a deposed home's
job. One was wiped, the home returned, and the job became the latest version.

**Cause.** The wiped site had forgotten that it was fenced, and became the second site of the
commit.

**Fix.** A site without its vote on record first asks the job's other sites whether they have
refused it. It waits for them, unless a second site has the commit already. Counting every such site
as fenced would instead revoke commits that it had published before the wipe.

**Test.** `tests/jobs/test_outages.py`.

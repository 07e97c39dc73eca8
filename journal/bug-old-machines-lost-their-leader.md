# Replaced machines acknowledged a load when their leader died

**Found by** a model's reading of [the earlier fix](bug-old-machines-took-a-load.md).

**How it showed.** On real nodes, a follower of the old machines had saved a batch, and was waiting for its leader's word that the site was not replaced. The leader was killed, and the follower acknowledged the batch, which no version could ever have.

**Cause.** Any error of that call counted as "not replaced".

**Fix.** The request now fails with `Unavailable`, and the client's retry asks the next leader. The one error that still passes is that the leader does not serve the call, since a site must go on loading while it is upgraded from 0.9.0.

**Cost.** A change whose leader falls just after saving it is acknowledged only after the election.

**Test.** `test_old_machines_acknowledge_no_load_while_their_leader_falls` in `tests/backup/test_replaced.py`, and the test after it for the upgrade. The real nodes now refuse the batch.

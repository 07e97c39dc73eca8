# One expired node was blamed on the admin's profile

**Found by** an independent test of the operator's tools.

**How it showed.** `node health` listed no node and exited with 77, saying that the profile did not trust the site.

**Cause.** The client blames its profile if no node that it asked has an acceptable certificate, and this command asks one node at a time.

**Fix.** The profile is blamed only if the other nodes fail in the same way. Otherwise the node counts as unavailable, and its line gives the reason. The advice of `status` for a node that seems down points to that command.

**Test.** `test_one_node_with_a_bad_certificate_is_not_blamed_on_the_profile` in `tests/transport/test_changing_keys.py`. The fix costs one more request in that case.

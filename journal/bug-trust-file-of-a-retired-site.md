# Deleting a retired site's trust file made every node unready

**Found by** an independent test of the operator's tools.

**How it showed.** Within five seconds all nodes said that they would not start, which was false, and `site restart` waited for them to be ready.

**Cause.** A node reread the trust files that the configuration had listed at its start.

**Fix.** If a file is missing, the node reads the configuration again. A site that is no longer in it is no longer trusted. The missing file of a listed site is still a trouble, since the node really would not start.

**Test.** `test_a_trust_file_may_go_once_its_site_has_left_the_configuration` in `tests/transport/test_changing_keys.py`. The fix costs nothing.

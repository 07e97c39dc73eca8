# A new authority locked running clients out

**Found by** an independent test of the operator's tools.

**How it showed.** At the second step of replacing a site's authority, every running `Client` got `Forbidden` for good, though its profile had been issued again.

**Cause.** A connection read its profile once.

**Fix.** When it is refused, or reaches no node, a connection reads the file again. If that holds other keys, and shares an authority with the old profile, the request is repeated with them. This also covers profiles that expired or were revoked.

**What failed.** The first fix compared only the site's name, and took up the addresses too. An independent test replaced the file with a staging deployment's, and a running loader sent its rows there.

**Test.** `test_a_running_client_takes_up_its_new_profile` in `tests/transport/test_changing_keys.py`.

**Cost.** One read of a small file for each failed round of attempts.

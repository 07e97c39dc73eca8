# A site opened backups that it had not made

**Found by** the project itself, as a known issue.

**How it showed.** Anybody with the site's public certificate and write access to the store could make a backup that a restore would take.

**Cause.** A backup was encrypted for public keys, and nothing proved its origin.

**Fix.** The leader signs a value derived from the manifest's key, which authenticates all the rest. The signer needs a node's certificate from the site's authority, so a profile is not enough. A secret in the site log could not do this, since an empty site has none.

**Cost.** Backups of earlier releases need `--trusted`. A stolen node key can still sign, since an empty site knows no revocations.

**Test.** `test_a_backup_that_the_site_did_not_make_is_refused` in `tests/backup/test_refusals.py`, and `tests/backup/test_stored.py`.

# Notes that fitted no dataset, or no key, were dropped

**Found by** an independent test of restores.

**How it showed.** A site that was restored to before it joined, and a wiped one with new keys, both resumed as reloaded without their loads.

**Cause.** The list went through the site's datasets, and looked for the notes of each. Nobody looked at the rest. In the first case the restored dataset had its old id, and in the second no note opened.

**Fix.** The list goes through the notes. Each also has a hash of its dataset's name, which places it if the id is unknown. Only a deletion excuses one, so a site tells the others when it drops a dataset. Any other is listed, and needs `--accept-loss`. A settled note is also known by its sealed bytes, so that new keys do not turn it into a loss.

**Test.** `tests/jobs/test_proofs.py` and `tests/backup/test_joining.py`.

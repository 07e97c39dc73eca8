# A restored site believed the wrong sites

**Found by** earlier tests of changing sites, and an independent test of restores. The tests are the last three of `tests/backup/test_joining.py`.

## A retired site passed on new datasets, items and models

A site that is restored to before a retirement takes the retired site for a member, and so may that site itself. Its deletions and rollbacks already waited until most other sites had answered. Its declarations did not.
The member then had a model that no site could delete, or columns that the heir lacked.

Refusing the declarations was not enough, since catching up copies them too. Waiting with all of that would keep "latest" from readers while one of three sites is away.
But a retired site cannot commit a version. So until most have answered, the site copies only its own declarations, and what the versions rest on. It then asks again.

**Cost.** While half of the other sites are away, a restored site lacks the items that were added after the last version.

**Left.** A backup that knows only the retired site has no other to ask. Nor can a site be wary before it knows of its loss.

## A site that was just added vouched for an old "latest"

One answer from a site without a loss let the restored site serve "latest", even if that site was still copying its own. Such a site now says so.

## Repeating an old retirement counted as giving up a witness

The manual says to repeat lost consents. The site dated the retirement by the repeat, and so demanded `--accept-lost-erasures`. It now takes the earliest consent that any site has on record.

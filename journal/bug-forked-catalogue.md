# One column was different items at two sites

**Found by** independent, model-run tests of restores and of readers.

**How it showed.** A dataset's owner was restored, and added other items than it had lost. Jobs committed with both items summed, and the owner's readers got
one item's loadings under the other's name.

**Cause.** Deliveries and jobs compared only numbers of columns. The one record of a conflict was dropped by `model create`. An heir that caught up before
it had taken the dataset over skipped the copy, and never tried again.

**Fix.**
- A site answers a delivery with its dataset, and the owner goes on sending until digests agree. It starts again after its own loss, and whenever that site catches up.
- A job names its dataset's id and catalogue digest, which each site checks before it cuts and while it works. The digest at the job's width is part of what all sites must agree on to commit.
- A manifest has that digest. Readers send it with each lookup, and a job checks its parent's.
- An heir takes datasets over before it copies them. An answer to an earlier round of catching up no longer ends a later one.
- An owner adds no items while it knows that it is behind. `status` names a conflict, and the way on.

**Cost.** A site waits for the whole catalogue of a job's width before it computes. The first piece of each catalogue is sent again to a site that catches up.

**Tests.** `test_forked_items_stop_jobs_until_the_owner_takes_the_others` and `test_a_site_with_forked_items_does_not_lend_their_names_to_a_version`.

**What the fix missed**, found by an independent, model-run test of it (`tests/jobs/test_disputes.py` and `test_without_ids.py`):

| how it showed | fix |
| --- | --- |
| If one other site had taken the fork, the advised `dataset delete` removed every site's rows. | During a fork it drops only the site's own, and a site that differs from the owner may run it too. |
| That remedy forgot erasures and quarantines, and jobs committed before the reload. | They are kept, with the age of each load, and the site records a loss. |
| Versions of earlier releases have no digest, so the owner still served them under other names. | The site that hands one out adds its own digest. |

## The same items in other pieces

A digest chains the pieces in which the items were declared. So a rebuilt owner that was cut off, and declared in one file what had been declared and then extended, was told that it had other items,
and had to drop its rows. Reading the code suggested this, and `test_the_same_items_in_other_pieces_are_no_fork` shows it. An owner that catches up now compares the names, and takes the others' pieces if they agree.
A digest of the names alone would have needed no such step, but stored manifests hold the chained one.

Taking the pieces and noting that are entries of two tables. After a crash between them, a third site that had taken the owner's new pieces stayed forked, and could not drop its copy.
The last step now dates itself, and the note is made up for (`tests/jobs/test_recut.py`). That test also showed that the late answer to an old piece counted for the new ones, which hid the third site's fork from `status`.

A retirement can give two rival datasets of one name the same owner, and they then take one id. That sums nothing wrongly: catalogues are still compared, and numbered columns mean the same at any width
(`test_a_retirement_sums_no_rival_catalogues`).

## Deleting one site's own copy

A second independent, model-run test of the remedy found five more faults, which `tests/jobs/test_own_deletions.py` shows.

- The client repeated a `dataset delete` whose answer was lost. The first attempt had mended the fork, so the repeat deleted **every** site's rows. A site that has dropped its own copy now
  deletes that dataset nowhere else until its admin has settled the loss, and never for a repeated attempt. `model delete` had the same fault. A `--here` option would be clearer, but a repeat without it would have been as dangerous.
- Dropping a declaration that all others had rejected recorded a loss, which refused the jobs of every dataset. Only a fork does that now.
- A joined site's trial left its erasures and quarantines to the federation's dataset of that name, and could be deleted under its own model once it had been declared again.
- While a deletion waited to be obeyed, erasures and quarantines were acknowledged, and then dropped with the dataset. They now get `NotReady`, as loads do.

A batch that was sent with `rows.put`, and again after the remedy, brought its erased users back, since only loads' times were kept. Now 32 bytes of each such batch are kept too,
but for those that the dataset had moved to its archives, after a million later ones.

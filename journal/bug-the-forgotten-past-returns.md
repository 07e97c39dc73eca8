# What a restored site had forgotten undid what it did next

**Found by** an independent test of the operator's tools, except for the last. The tests are in `tests/backup/test_forgotten.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| An erased user came back in a dataset that was declared again. | A new or restored witness was told only of the datasets that still existed. | It is also told of those that are gone, and of the notes that still wait for their name. |
| A replayed load was acknowledged, and the next version lacked it. | It went into a dataset that had been deleted since the backup. During a loss, dropping that was silent. | The loss records the ids, and `--reloaded` is refused until they are back. |
| The restore listed a deleted dataset's loads, so the operator skipped the same ids. | It reported before the site had obeyed the deletion. | It leaves out what the other sites have shown the empty site to be deleted, and says so. |
| A rollback or `exposure share` exited with 0, and was undone later. | A forgotten command had a higher serial number. | They exit with 75 until a site without a loss has answered, or all have. |
| Restoring an older backup lost the later backups' audit lines. | Only their tables were read. | The longest copy of each segment is restored. |
| A restore turned the tap on again. | The setting came back with its table. | A restore turns it off. |

Refusing all replays until the site has caught up would also have fixed the second. But a site must be able to reload while its link is down.

**Cost.** A restore just after the nodes' start waits up to 5 s for the other sites. A load that really belonged to the deleted dataset can only be given up, with `--accept-loss`.

**Left.** If no site is reachable during the restore, its list can still show a deleted dataset. The audit ledger does not mark the gap after the last backup.

## The notes at a new witness were in the wrong order

The seeded campaign found this (`--steps 8 --seed 21 --policy private`): `site resume` asked for steps that the site had, and sending them changed nothing.
A witness that joined after a recovery was told only the site's own steps. Those lack what the recovery had skipped, and have new erasures in front of older repeats.
An older backup's steps then had no note, and counted as new.

We first patched three such cases one by one, and the seeded test found more. The site now tells every witness the notes that it has settled too, so a new one has just what the old ones had.
It also takes all of its steps before the first missing one for old. That covers the witnesses that 0.8.0 has told.

The settled notes therefore must stay, and grow by about 100 bytes for each erasure and repeat, as the erased keys do.

**Test.** `test_repeating_the_records_in_their_order_is_enough_after_every_loss` in `tests/jobs/test_erasure_order.py`, where it replaces all witnesses.

## An old backup's latest version stayed at one site

The campaign found this too (`--steps 8 --seed 29 --policy private`). The other sites wanted that version as the restored site's latest, saw that they had a newer one, and struck it off the list of second copies as well. It now stays on that list.

**Test.** `test_the_latest_version_of_an_old_backup_gets_a_second_copy`.

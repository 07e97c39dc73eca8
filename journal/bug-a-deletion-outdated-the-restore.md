# A deletion outdated what a restored site had listed or taken

**Found by** two independent tests of the operator's tools.

**How it showed.** A dataset was deleted and declared again after the backup, and the site was restored while no other was reachable.

- `site restore` listed the old dataset's loads. An operator who skipped those published a third of the site's rows.
- A replayed quarantine went with the old dataset, and the row was in the next version.

**Cause.** The site cannot know of the deletion then. When it heard, it remembered only the loads that it had taken.

**Fix.** It also notes what it has listed, and the quarantines that it drops. `site resume --reloaded` is refused until the new dataset has them, or until `site restore` has printed a new list.
Printing no list until another site answers would have held up the replay at every site that is cut off.

**Cost.** One more log entry in a restore.

**Tests.** `test_a_list_that_a_deletion_has_outdated_holds_the_resumption` and `test_a_quarantine_that_was_replayed_into_a_deleted_dataset_is_asked_for` in `tests/backup/test_forgotten.py`.

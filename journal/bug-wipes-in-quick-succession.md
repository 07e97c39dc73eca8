# A test wiped a site before its witness was back

**Found by** full test runs, and once in 29 reruns on a busy machine.

**How it showed.** `test_a_deleted_dataset_s_erasures_are_told_to_sites_that_have_lost_them` wipes and resumes three sites in turn. Now and then `site resume` asked for `--accept-lost-erasures`.

**Cause.** A wiped site is another site's witness again only when that site has finished telling it its erasures. Before each wipe, the test waited only for the first of site b's notes.
So it could wipe c before c had told a anything, or b before its last message. With c's messages delayed by 2.5 s, the test failed every time.

The refusal is right. An erasure is acknowledged when one other site has its note, so the wiped site may have been the only one that had it, and the third site's word proves nothing.

**Fix.** The test also waits until both other sites are witnesses of the site that it wipes next. Its assertions and steps are unchanged, and so is the product.
The same delay, in all tests that resume a site in one process, showed that three more rested on this race: `test_the_latest_version_of_an_old_backup_gets_a_second_copy`, `test_a_restored_site_takes_new_declarations_only_from_a_member` and `test_a_restored_site_that_is_cut_off_serves_no_older_version_as_the_latest`. They wait likewise.

A site could instead wait with its resumption until all others had told it again. That was rejected: a site with an open loss does not finish its telling, so two restored sites would wait for each other.

**Test.** `test_a_wiped_site_is_no_witness_until_it_has_been_told_again` in `tests/backup/test_forgotten.py` holds the telling at a gate. The erasure's only note is then really lost, and the site must refuse.

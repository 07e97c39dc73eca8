# A restore forgot the loads that old machines had reported

**Found by** an independent test of restores.

**How it showed.** Replaced machines reached a site before `site restore` had run on the new ones. The site then resumed as reloaded, and the next version lacked their load.

**Cause.** The witness deleted those notes once the empty site had taken them, and the restore replaced the only table that had them.

**Fix.** The witness moves them to a topic that every later loss reads. A restore also keeps what the empty site owed.

**Test.** `test_a_load_at_old_machines_outlasts_a_restore_of_the_new_ones` in `tests/backup/test_strays.py`.

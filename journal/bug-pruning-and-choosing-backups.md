# Four faults in pruning, making and choosing backups

**Found by** independent tests of the operator's tools and of restores, as leads from reading. Each test below fails on 0.8.0.

## A leap of all clocks pruned every older backup

`--keep-days` went by the wall clocks alone. An age now also needs the carried time, or backups on that many later days.
The carried time alone would not do: it lags for a week after a power cut, and erased rows would outstay their limit. Counting days alone would keep weekly backups for seven weeks.
A site that backs up less than daily can prune up to a week late after an outage.

**Test.** `tests/backup/test_faults.py::test_a_leap_of_all_clocks_prunes_only_what_later_days_backups_have_replaced`.

## One damaged manifest kept every file

No file went until the damaged manifest had expired, so an erased row could stay twice as long as promised.
A file that a pruned backup had, and that a readable backup before the damaged one lacks, had left the site by then, and now goes.
If the damaged manifest is the oldest that stays, its predecessor's files wait until it expires too.

**Test.** `tests/backup/test_upkeep.py::test_a_damaged_manifest_keeps_no_rows_that_were_erased_before_it`.

## An erasure in many datasets used up a backup's attempts

Each dataset's rewrite makes a running backup begin again, and it had four attempts in all. It now has four for each dataset.
Trying without a bound would let a stream of erasures with no grace time hold the command for ever. Letting the backup keep its files would break the erasure's deadline.

**Test.** `tests/backup/test_upkeep.py::test_a_backup_outlasts_an_erasure_in_each_of_many_datasets`.

## A signed backup hid that 0.7.0 had backed up a site which had gone back

A restore refused such a backup as its default only while that was the newest. After an upgrade during the loss, the next nightly backup had the same gap, and a signature.
The restore now looks back as far as the last settled backup.

**Test.** `tests/backup/test_refusals.py::test_an_earlier_release_s_backup_during_a_loss_is_not_the_default`.

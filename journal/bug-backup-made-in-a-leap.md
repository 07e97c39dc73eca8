# A backup that was made during a leap of the clocks is dated too late

**Found by** a failure of `test_a_leap_at_the_last_rows_does_not_date_a_restore_late`, in which a mark that was begun in the leap became the backup's last.

**How it shows.** `status` gives a time after loads that the backup lacks, so an admin who follows it repeats too few.

**Cause.** A restore is dated by the site's time at the backup's last mark. Nothing in the backup shows that this time was wrong.

**A limit.** Other sites could date the marks by their own clocks, but a lone site has none, and all may leap together. So nothing rests on the date any more: a [restore](backup.md) lists the loads that the site has.
The test that failed now waits for a mark with the true time, as it meant to.

# A night could not be corrected once the next had shared its day

**Found by** an independent test of the clients.

**How it showed.** With `--day-column`, consecutive nights share a day, so only the last one could be corrected.

**Cause.** A correction replaced its whole day, because compaction may have summed the loads' rows.

**Fix.** Compaction keeps a day's last eight additions apart, and a correction retires the original's stamp in that day,
as it does without a window. Any addition that is not folded yet qualifies too. After a `replace` the correction is
still refused, since its lines would come back on top of newer rows.

**Test.** `tests/inputs/test_shared_days.py`, and `test_additions_share_days_while_files_of_users_are_erased` in
`test_random_commands.py`.

**Cost.** A user who is in many additions of a day takes a record for each of the last eight. The job after such a
correction rebuilds its tiles.

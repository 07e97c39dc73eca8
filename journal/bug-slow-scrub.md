# Damage in a file that no job read could go unnoticed for weeks

- **Found by** reading the code.
- **It showed** as rotten copies that stayed in the log as good, so that the loss of the other disk would have lost rows.
- **Cause.** A node read one copy a minute, whatever its size. With 30,000 files, a round took three weeks.
- **Fix.** It paces itself to read all within 12 hours, at no more than 20 MB/s.
- **Test.** `test_every_copy_is_read_again_within_a_round_however_many_there_are` in tests/rows/test_faults.py.
- **Cost.** A node with over 720 files reads more in the background. Beyond 860 GB, a round takes longer than 12 hours.

# A restore in place turned the tap back on

**Found by** an independent test of the operator's tools.

**How it showed.** The admin had turned the tap off after a snapshot. After `site restore --in-place`, the nodes kept every message again.

**Cause.** Only a restore from a store turned it off.

**Fix.** A restore in place does so too, whether it is declared or noticed.

**Test.** `test_a_restore_in_place_turns_the_tap_off` in `tests/backup/test_forgotten.py`.

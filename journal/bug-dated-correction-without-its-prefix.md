# A dated correction without its prefix replaced another matrix's rows

**Found by** an independent review of the rule for matrices' keys.

**How it showed.** A matrix was loaded with `--key-prefix`, and corrected without it. If its `--as-of` differed from that of the last matrix without a prefix, it replaced that one's rows.

**Cause.** Two dates count as two exports of the same users, though this load's id had named other users.

**Fix.** A correction whose prefix differs from its original's is never taken for a later export.

**Test.** `test_a_correction_that_forgets_its_prefix_is_no_later_export_of_other_users` in `tests/inputs/test_row_numbers.py`. The fix costs nothing.

# `--renew` kept a job that lacked entries whose items were on their way

**Found by** an independent, model-run test of the core's fixes.

**How it showed.** A site had entries that waited for an item. The owner added it among 50,000, and at once submitted with `--renew`. The old job stood, and seconds later it did not.

**Cause.** Each site judged by its own present width.

**Fix.** The home sends its width. A narrower site that has waiting entries answers `Unavailable`, so the command tries again.

**Test.** `test_no_job_is_kept_while_items_are_on_their_way_to_entries_that_wait`.

# A catalogue above the daily byte limit held up every later declaration

**Found by** reading the code.

**How it showed.** Under a `max_background_bytes_per_day` of 1 MB, a catalogue of 40,000 long names never reached the other sites. Neither did any model that was declared after it, and `status` named no cause.

**Cause.** Declarations go to a site in order, and one that cannot be paid for is tried again for ever.

**Fix.** A piece that no day has room for is passed over, and `status` names it and the setting. It cannot be sent under that limit, since a piece crosses whole.

**Tests.** `tests/jobs/test_small_daily_limit.py`.

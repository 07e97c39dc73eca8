# Two cron lines with different deadlines made two versions a night

**Found by** an independent, model-run test that followed the manual. Each line's job superseded the
other's. Two schedulers that missed different sites could also exit with 2, as their id was "taken
by another request".

**Cause.** The deadline is part of a request, and requests were compared whole. The id was chosen in
one call and taken in another.

**Fix.** The home compares a night's requests without their deadlines and caps, and chooses and
takes the id under one lock.

**Test.** `tests/jobs/test_nights.py`.

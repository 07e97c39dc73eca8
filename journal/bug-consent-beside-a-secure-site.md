# `site consent` succeeded beside a `secure` site

**Found by** our own review. The admins learnt only at the night's deadline that no job could use it.

**Cause.** The policies were checked when a job was submitted, and not before.

**Fix.** The command is refused, and names the site. The request behind it still succeeds, and each
job still checks, since a policy can change while a consent lasts.

**Test.** `tests/jobs/test_absence.py`.

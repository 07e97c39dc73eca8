# A restore forgot an erasure of the site's last second

**Found by** the design of [the notes](lost-erasures.md), which listed it as a limit.

**How it showed.** A site acknowledged an erasure, and lost its disks before it had told another site. After the restore, `site resume` passed, and the user was back.

**Cause.** The acknowledgement did not wait for the note. We had argued that waiting closes nothing, since a link can fail at any time. But a failed link is the other case, a site that is cut off, and that one `farspan status` shows.

**Fix.** An erasure or readmission still takes effect at once. Its answer waits until one other site has the note, for at most 5 s. It does not wait if no site is reachable, or if none has been told anything since the last wait ran out.

**Cost.** By the count of calls, an erasure takes four round trips to the nearest site more. Notes leave about once a second after the first five, so a loop that erases one key at a time is that slow. Many keys in one request, or parallel requests, share a wait.

**Test.** `test_another_site_has_the_note_before_the_acknowledgement` in `tests/jobs/test_lost_erasures.py`.

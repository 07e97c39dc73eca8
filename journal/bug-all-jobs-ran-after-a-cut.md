# After a long cut, all waiting jobs ran at once

**Found by** the project's own records.

**How it showed.** From reading: jobs that take turns for lack of memory could all compute together when a link healed.

**Cause.** A job asked for its turn only at the start of a step, and lost it after 5 s without work. During a cut, each job in turn began a step and then waited for a message. All those messages came together.

**Fix.** A job whose turn has lapsed asks again when another site's message comes. It waits by the same rules as between steps, so no new cycle of waits can form.
Asking at every message was rejected, since a working job would then stop within a step with its arrays in memory.

**Cost.** None for a job that runs alone. Tasks that were already waiting for a message keep what they hold.

**Test.** `test_jobs_whose_messages_come_together_after_a_cut_go_on_in_turn` in `tests/engine/test_jobs_at_once.py`.

# Two restarts got a running job refused for faulty hardware

**Found by** an independent, model-run check of clients' requests under faults.

**How it showed.** The lead moved during a job, and two other nodes then restarted. The job was refused, since its `leader` message "came out in two ways".

**Cause.** A job notes its first leader and its policy as messages. A message whose holders are away is made again, and must match its remembered digest. But these two cannot be computed, so the new leader wrote its own name.

**Fix.** The gateway remembers these notes whole, and stores the first one again. The timeline's notes already allowed for a second writer.

**Cost.** A few bytes of memory for each job.

**Test.** `test_a_pinned_note_outlasts_both_of_its_copies` in `tests/border/test_faults.py`.

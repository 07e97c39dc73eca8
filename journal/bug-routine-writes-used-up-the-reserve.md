# Routine writes could use up a full site's whole reserve

**Found by** the project's own records, as what [an earlier fix](bug-job-used-up-the-reserve.md) had left.

**How it showed.** A minute after the disks had filled, or as soon as another site asked for the time, every node gave up its whole reserve. The site log and the audit ledger then took that room bit by bit. A later erasure or deletion, for which it was meant, could find none.

**Cause.** There was one way to release the reserve, whatever the write was for.

**Fix.** Those two releases now keep half of the reserve. An erasure, a deletion, a revocation or an expiring day gets the rest. A node without a leader still gives up everything, since it might otherwise never hear of such a request.

Stopping the audit ledger at some floor was rejected on paper. Every call between sites needs a line in it, so the deletion of a dataset could not have ended.

**Cost.** A full site stops taking routine entries after half as long.

**Left.** Routine writes share whatever an erasure does not need. A site that stays full after that, or after a restart, can still run out. The ledger may drop no line, so only more room ends that.

**Tests.** `test_routine_writes_leave_half_of_the_reserve_to_an_erasure` in `tests/rows/test_disks.py`. `tests/known/test_jobs.py` shows what is left.

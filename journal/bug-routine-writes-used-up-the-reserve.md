# Routine writes could use up a full site's whole reserve

**Found by** the project's own records, as what [an earlier fix](bug-job-used-up-the-reserve.md) had left.

**How it showed.** A minute after the disks had filled, or as soon as another site asked for the time, every node gave up its whole reserve. The site log and the audit ledger then took that room bit by bit. A later erasure or deletion, for which it was meant, could find none.

**Cause.** There was one way to release the reserve, whatever the write was for.

**Fix.** Those two releases now keep half of the reserve. An erasure, a deletion, a revocation or an expiring day gets the rest. A node that still cannot write, and so stays without a leader for 5 s more, gives up everything. It would otherwise never hear of such a request.

Our first fix gave up everything as soon as a node had no leader. But a leader whose disk fails hands over to the first node that has room, so the release itself could cause that.

Stopping the audit ledger at some floor was rejected on paper. Every call between sites needs a line in it, so the deletion of a dataset could not have ended.

**Cost.** A full site stops taking routine entries after half as long.

**Left.** Routine writes share whatever an erasure does not need. A site that stays full after that can still run out. The ledger may drop no line, so only more room ends that.

**Tests.** `test_routine_writes_leave_half_of_the_reserve_to_an_erasure` and the next test in `tests/rows/test_disks.py`. `tests/known/test_jobs.py` shows what is left.

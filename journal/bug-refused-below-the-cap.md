# A job was refused below its byte cap

**Found by** the project's own records.

**How it showed.** A site that needed more than two thirds of a cap was refused, whatever the others had sent. With twelve crashes of one gateway, jobs were refused when the links had carried 78 to 85% of the cap.

**Cause.** The home never took a site's part back. And each gateway that died took a lease of up to 1/32 of its site's part with it.

**Fix.**
- Before it refuses, the home asks every site for what no lease holds. A site logs that as used, so its allowance still only grows, and late or repeated directives do no harm.
  The home refuses only if all have answered, and it has granted nothing since it asked.
- A lease takes at most half of what is left of 1/64 of the site's part, so all crashes together forfeit no more than that, and 4 KiB each.

**Cost.** A job near its cap waits a round trip for each recall, and for a site that is away. Leases are up to four times smaller, so a gateway logs more of them. Neither was timed.

**Left.** Bytes that were paid for and on their way when a connection died count as sent. Nobody knows how many of them crossed, and the cap must hold if all did.
With the twelve crashes, refusals now come at 86 to 90% on the links, of which the reserve explains 4%. Under a higher cap, that job put 100% of the lower one on the links, so it did not fit.

No later gateway can give those bytes back. A payment must be logged before its bytes leave. Take one gateway that dies just before it writes them, and another that dies just after, while the link loses them at its far end. Every disk at both sites is the same, and in the second case the link has carried them.
Asking the other site what it received therefore proves nothing. Paying for each frame would shrink the amount, from about 2 MiB for each link, but would put a sync of the site log before every frame.

**Tests.** `tests/jobs/test_uneven_sites.py`, `tests/border/test_leases.py` and `test_sites_can_use_nearly_all_of_the_cap_and_never_more`. `tests/known/test_sites.py` shows what is left.

# One node's masks did not cancel, and the job summed garbage

**Found by** an independent test of leaks.

**How it showed.** A private job spent a third of every site's budget, and was refused with "privacy would cost about 70%" and the advice to accept that.
It took half a second without network at one follower around a quarantine, or one node's restart after a further site was put in the configuration.

**Cause.** Each node derives its site's key by itself, and two of the inputs were the node's own.
One was its configuration's list of sites. The other was the quarantines as far as it had applied them: a follower joined once it had the cut's last *load*, which may be older than the cut.

**Fix.** The key now follows only from what the site log has fixed for the job: its definition, plan and cut, and the secret.
The configured sites are gone from it, as the job's own sites were in it already, and the arithmetic is that of the job's definition. A node joins only once it has applied the log as far as the leader had when it began.

Before anything is paid, `algorithm/agreement.py` checks the rest. The leader compares each node's keyed digest of all those inputs with that of the job's first attempt.
The sites then trade a digest of the job's public facts. A difference refuses the job, and names the node or the site.

The first version of this fix kept only the arithmetic's number in the key, so a repeat under another numpy could have reused its noise. An independent reading found that, and the whole fingerprint is back.

| rejected | why |
| --- | --- |
| A new table with each job's terms | The log already has them. A node that is not upgraded yet would stop serving at the first entry of an unknown table. |
| A masked zero in each message, as a checksum | It shows a fault only after a release is paid for and sent. |

**What such jobs revealed.** This is from reading `release.py`, and was not measured.

- No pass had too little noise. A pass without masks gets the whole deviation from each site, the odd node's noise came from a secret key too, and rows are clipped whatever the directions are.
- A mask that does not cancel still hides its sum.
- One case paid too little. In a *repeat* of an earlier job, the leader booked its first releases as free, while the odd node drew fresh noise for its strips.
  Where those crossed without masks, as they do with under three private sites, other sites saw the same sums twice. That lasted only until a released total differed from the earlier job's.

**A spoiled ledger** is not refunded, because the messages were sent with the noise that was paid for. A site's admin who accepts that can run `farspan exposure renew`.
A version that was committed with such a cost accepted is garbage: roll it back, and run a job with `--cold`.

**Cost.** One message of 32 bytes between each pair of sites in a private job. It crosses while the rows are read.

**Tests.** `tests/engine/test_masks.py`. It forces the race by holding a follower's log back until the job reaches that node.

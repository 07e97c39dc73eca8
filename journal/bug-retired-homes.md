# A retirement undid a commit, let a rollback through, or came after its withdrawal

**Found by** an independent, model-run test of the operator's tools, and the project's own records (the second).

| how it showed | cause | fix |
| --- | --- | --- |
| A site was down when a job committed, and the home was then retired. It called the job refused while it served the version, and `--keep-previous-cut` took the cut before. A site that was restored into the job did the same. | A retirement refused every open job of that home, and catching up skipped jobs that the site knew. | Such a job ends once every other site has answered, and a commit at any of them wins. |
| A retired site that had not heard so passed its rollback to a member that was restored from before the retirement. | Choices were taken from any site that the restored one took for a member. | A restored site holds them until it has heard from most sites, as it does deletions. So does a site that has consented to retire the sender, unless another passes the choice on. |
| `site retire --withdraw` succeeded while another site was away, and that site's consent then retired a healthy site. | The withdrawal was only logged. | It is confirmed once every site that could count the consent has heard. Until then it is `NotReady`. |

A held rollback may be a member's, so "latest" is `NotReady` for that model meanwhile. Holding choices after every restart would also cover snapshots of whole machines,
but then any restart while a site is away would turn a rollback into an outage.

An independent, model-run test of the last fix found that the site to be retired, which need not hear of a withdrawal, could count the old consent itself. Only a site that has a say now makes a change.
A restored site also forgets the others' consents until they show them again.

**Cost.** A job of a retired home stays open while a remaining site is away.

**Tests.** `tests/jobs/test_retired_homes.py`.

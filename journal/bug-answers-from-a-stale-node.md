# One node answered from its own old log, clock or settings

**Found by** independent, model-run tests of a recorded history and of changing sites.

| how it showed | cause | fix |
| --- | --- | --- |
| `job wait` hung at a node that was cut off from its site, and `job list` showed old states. | A failed sync was swallowed. | Both answer 503, so the client moves on. |
| An open model lost its version. | It renewed its lease at such a node, or at one whose own `keep_versions` would have kept it. | A renewal has a header, and succeeds only once it is logged. Every read of a version other than the latest counts. |
| An old version could not be opened by number without keepers. | Opening waited for the lease's entry. | It goes on without, since nothing is retired then. |
| Nor could a row with one unknown item be scored. | The node asked the keepers whether the item had been added since. | A reader says that only its version's items matter. |
| `max_age_s` passed a stale version. | The answering node's clock decided. | The site's median does. |
| It also passed a sealed job's version at the site that sealed last. | The age counted from that site's own cut. | It counts from the earliest site's, but not from before the submission. |
| A node could go on from half of a log entry. | Every exception was taken to strike all nodes alike, which a `MemoryError` does not. | That node falls silent and exits with 75, and applies the log afresh. |
| A key file that could not be loaded showed only in the log, until the node failed to start. | | Health shows it, and so `site restart` waits. |
| `--timeout 2s` took 31 s while the site was down. | The client's retries ignored it. | They end with it. |

A route of its own for renewals was the first plan. Readers are upgraded before nodes, though, and would have lost their leases in between.

**Cost.** While a site has no leader, `job list`, `job status` and `job wait` exit with 75; `status` and `job why` still answer. Each node logs reads of a kept version four times a lease.

**Left.** A node that is cut off serves a deleted model's versions by number until it is back. It cannot tell that from the loss of most keepers, when pinned reads must go on.

**Tests.** `tests/versions/test_alone.py`, `tests/node/test_admission.py`, and `test_a_node_without_its_site_tells_no_job_s_state`.

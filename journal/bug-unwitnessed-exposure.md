# Two ways in which a restore hid exposure

**Found by** earlier reviews of the ledger. The tests are the last two of `tests/exposure/test_refunds.py`.

## A jump of the clocks refunded one message

A restored site judged by its wall clocks whether a job was older than its loss. If they jumped ahead just then, it took the job for a new one, and did not pay for the message that it had forgotten.
Any lost job is older than the leader's process, and steady clocks show that. During a loss, such a job now counts as forgotten too.

Marking every job during a loss was simpler, but would charge for each night that the loss only refuses. A new leader can still overcharge one waiting job, by a tenth of its allowance.
A forgotten message has no bound for a whole row unless a site sets `epsilon`, since that depends on the lost rows. The total rightly says that it is incomplete.

## If all sites went back, the total still claimed to be complete

The jobs after the last backups are then on no disk. The first site to resume now marks its total as incomplete, and so does every later manifest. That also holds for a lone site.
The amount itself cannot be recovered:

| option | why not |
| --- | --- |
| Charge one night for each day since the backup. | It is no bound. One cold job spends 200 times as much. |
| Charge all that is left. | It is the only true bound, and ends all jobs until the admin renews the budget, which refunds far more. |
| Write each payment to the backup store first. | Nodes keep no credentials for it, and jobs would stop whenever it is away. It is a site by another name. |

A backup of any one site just after the night's job closes the gap.

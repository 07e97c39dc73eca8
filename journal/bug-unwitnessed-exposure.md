# Three ways in which a restore hid exposure

**Found by** earlier reviews of the ledger, and the last by the seeded campaign. The tests of the first two are the last two of `tests/exposure/test_refunds.py`.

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

## A wiped site disclaimed all that it had spent

`python -m tests.campaign.restores --steps 8 --seed 21 --policy private` showed it. All sites were empty, and the others were then restored. An added site caught up with them just before it found its loss.
It took all jobs for ones from before it had joined, stated so, and was given that statement back a moment later.

A statement now says when its history began. A site refuses one that is younger than the marks that it remembers. In case it remembers none, the wiped site also ignores it, and then pays for the jobs before its joining too.

**Test.** `tests/backup/test_forgotten.py::test_a_wiped_site_that_takes_itself_for_new_gets_nothing_back`.

# Jobs that never ended, or ended otherwise at one site

**Found by** independent, model-run tests of restores, jobs and changing sites. The last three were in the project's own records.

| how it showed | cause | fix |
| --- | --- | --- |
| A job stayed `committing` for good, and kept its cut, after a restore or a short retention. | It copied its version before it ended, and every site had retired that. | It ends without a version that no site has. A site that has yet to publish one now says so, in place of denying it. |
| A job retried until its deadline for a parent that was lost. | The same retry. | It is refused, with the cause. |
| A job retried until its deadline on a row that was too wide. | Its plan was made before the entry that accepted it, and the dataset grew in between. | Every plan now waits for the sites' cuts. |
| The last site of two could neither retire the other nor add one. | Each change waited for the other. | Its consents to both take effect together. |
| A site called a job refused, and then served its version. | A site that had lost its past refused the job before it had asked who knew of a commit. | The refusal is only presumed until the home has every site's report. |
| A site that came back served a rolled-back version for a second. | The commit overtook the choice. | A site that hears of a commit late first asks the home for its choices. Sending them with the commit failed, since that may itself wait in a cut link. |
| A site of five stalled with two hung disks. | Only one such node was ever left out. | A minority is. |

**Cost.** A job that was open in a home's lost history stays open while a site is away.

**Tests.** `tests/jobs/test_endings.py` and `tests/sitelog/test_hung_disks.py`.

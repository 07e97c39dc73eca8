# Following the site's advice undid later loads

**Found by** an independent, model-run test of the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| After a restore, the admin repeated every load since the time in `status`, and a later addition was gone. | That time was of the last mark, and none is new while another site is away. So loads were repeated that the backup had. One without an id applied again, and the later ones were skipped. | That repeat is refused, as below. |
| The same can follow a restore that only other sites notice. And it did follow when a lost file's load was run again, as `dataset show` advises. | A `replace` without an id is a new load once another has come between. | While the site lacks rows of that very load, such a run only fills the gap. After a restore, or while nodes are only down, it is refused: the load's own id then sends what is missing, and a new id loads it anew. |
| An erasure was repeated under a later day, and kept returning users out of the next load. Mending the day did not bring them in, and nor did a rerun. | Mending looked only forward, and a rerun skips saved batches. | Mending lists the batches that it no longer bars. Sending one again saves the missing rows as a *supplement*, and `site resume --reloaded` waits for that. |
| A loader without an id outlived a restore, and the repeat of its addition counted the lines twice. | The site took its batches, although the record that ties them to their lines was gone. | It refuses them, and the rerun loads them once. |
| After one of two sites was wiped, the older versions stayed at one site. | Only the latest was copied back. | So are those that only one other site keeps. |

- **Taken back.** Dating a restore by the backup's last rows spared most of those refusals. But a leap of the clocks then made the time too late, and rows were lost.
- **Weighed and dropped.** After a restore, taking such a run for a repeat without asking would skip a load that really was made twice. Refusing erasures whose day nobody can confirm would hold up new ones.
- **A supplement** counts as old as its batch: later erasures, replacements and full loads end its rows. Where a later addition leaves the sum in doubt, it is refused, and the message names the way on.
- **Cost.** A restored site of two copies up to `keep_versions` versions of each model. A supplement stops a later correction of its load, as any other batch would.
- **Left.** A lost supplement needs a backup or a full load, and a version above the latest is not copied back (`tests/known`). Users whom a loader itself left out of an undated load, by the times of single files, are not listed. A `rollback --here` is only in its site's log, so it must be repeated after a restore (`tests/known/test_sites.py`).
- **Tests.** `tests/jobs/test_repeats_after_a_restore.py` and `tests/inputs/test_late_erasures.py`.

An independent, model-run test of these fixes found that a supplement counted as new lines when the day was mended forward again, that a folder's batch was refused once its loader left old lines out,
and that repairing two loads of the same lines made the second a new one. A supplement is now as old as its batch's lines, a batch is compared without the users whom it left out, and it repairs only its own file.
A repairing run that is repeated after the repair is still a new load, like any rerun without an id.

That test also found the first fault in a rerun that repairs a lost list of awaited items, which now goes on as the earlier load. And a load of 0.2.0 counted as older than an erasure of any day,
so giving that its true day erased users who had come back. Its `as_of` now counts. That rule only ever bars less, so old entries replay as they did.

**Two faults of these fixes,** found by a further independent, model-run test, are mended too. A newer or full export that repaired the awaited items was taken for a repeat, and dropped.
And of two lost loads with the same lines, reruns never reached the earlier if the later was the site's last. The last two tests of `tests/inputs/test_late_erasures.py` show them.

# Parts of an input were misread, and a night waited for nothing

**Found by** an independent, model-run test of the loaders' fixes.

| how it showed | cause | fix |
| --- | --- | --- |
| nightly.sh took a partition whose writer had died for a correction, and dropped its users. | Only `--full` refused an empty folder. | So does a load that corrects another. |
| A Delta partition by a timestamp brought an erased user back, and was added twice. | Its files were sought by the text of the value, so it had none, and no time. | They are sought by the value. A plain cast refused Spark's spelling, which has no zone. |
| One by a boolean was refused. | SQL takes no text for a boolean. | It is cast. |
| A Delta table whose last commit was empty loaded without those rows. | The library takes it for a commit of nothing. | It is refused. |
| Short files were added again through a link. | They are known by their paths. | Both the real path and the spelt one count. The real one alone missed a link that had moved on. |
| After 0.2.0, one small addition let a rewritten export count twice. | The comparison with the stored rows ended at the first addition with a sample. | It goes on for any load with half as many lines as 0.2.0 added, at the cost of sending up to 524,288 entries once more. |
| `fit` read one svmlight file from 0 and another from 1. | Only the first had a size line. | That needs `--index-base`. |
| An Arrow pivot's unnamed index raised `fraud_score`. | It counted as an unknown item. | It is left out. |
| `job wait` hung on a job with a future `--cutoff`. This was new. | Only its submission was compared with the night's cut. | So is its cutoff. |

**Not a bug.** `fit` takes one site with values and one without, as a federation does, and prints both readings.

Its other finds, [copied lines](bug-copied-files-undid-erasures.md) and [a bz2 file](bug-two-readings-left.md), were fixed later.
`job wait` passes over a later job that waits for its own seal, though a site may have cut for it. Only the home knows that.

**Tests.** `tests/inputs/test_doubtful_parts.py`, the last ones of `test_two_readings.py` and `test_later_job.py`, and `tests/known/test_clients.py`.

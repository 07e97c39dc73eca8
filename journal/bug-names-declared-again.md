# Loaders and readers mixed up a dataset with an earlier one of its name

**Found by** independent, model-run tests of rows, storage, readers and jobs.

| how it showed | fix |
| --- | --- |
| A load that began before `dataset delete` stored its columns in the new dataset, or sealed it with part of its rows. | Requests carry the id and catalogue digest in `Farspan-Dataset`. The entry of a load, batch or seal checks it. |
| An open model, or a node that was cut off, gave a version's numbers under other items' names. | Lookups carry the manifest's. Without the header, a node first makes sure that it is current. |
| A site that had missed a deletion cut the old rows, and the job was refused. | A job names the id, and the site waits for that dataset. |
| `dataset delete` and `model create` both succeeded at once. | The jobs table decides between them. |

**Cause.** Only the name crossed between client and node, and between sites.

**Cost.** A lookup over plain HTTP without the header needs most keepers.

[What a deletion does not see](bug-deletion-misses-rows-and-models.md) was mended later.

**Tests.** `tests/jobs/test_identity.py`.

# A deletion took rows and models that its owner had not seen

The fixes below are gone, since [a deletion now needs every site](deleting-a-dataset.md).

**Found by** an independent, model-run test of changing sites, and the project's own records.

**How it showed.** A site was cut off while the owner deleted a dataset and declared it again. It acknowledged a load, dropped it when the link was back, and the next job
committed without those rows or any loss. And `dataset delete` succeeded although another site had just created a model on the dataset.

**Cause.** The owner judged by its own tables alone, and the other sites obeyed without looking at what they dropped.

**Fix** (`jobs/unseen.py`).
- The owner first asks the sites for their models of the dataset.
- A site that has rows asks the owner whether its last change came before the deletion. It did if the owner had that site's mark for it, or if the two ages on steady clocks say so.
  Otherwise, or if a model still uses the rows, the site records a loss. That loss names the dataset, and stops only the jobs on that name.
- The entry that drops the rows fails if a batch has come since they were judged.
- `dataset delete` returns once every site has obeyed, or after 2 s. So a batch that a connected site takes before it hears is no later than the deletion.
- `status` names a model whose dataset is gone.

Wall clocks would have been simpler, but one that is behind would hide the loss. Marks alone would report a loss whenever a site had loaded anything while cut off, even before the deletion.

**Cost.** With a site away, `dataset delete` takes up to 4 s longer. A site keeps the rows until it can ask the owner. If all machines of either site have booted since,
rows that the owner had not heard of count as a loss. Each site copies the owner's record as it obeys, so that it can answer once the owner is restored or retired.
All rows count as a loss if no site has that record, as after a deletion under an earlier release.

**Tests.** `tests/jobs/test_unseen.py`.

## A repeated load

An independent, model-run test of the fix loaded the same export again at the site that was cut off. The site confirmed it from its old receipts and logged nothing, so the rows counted as older than the deletion.
A load, batch or quarantine that has logged no change of its own now logs that it was repeated, at most four times a second on a node.

## A site that was down

An independent, model-run test of the operator's tools lost rows without any cut link: loaders that retried got their receipts as the site came back, before its first trade of views.
Such a site now gives the owner up to 5 s before it takes a batch. It waits for its own mark to be confirmed, since a view that arrives unasked may have been queued before the deletion.

## A model that only an absent site had

A site could create a model while the dataset's owner was away. If it was then away itself, the owner deleted the dataset under that model.

**Fix** (`jobs/claims.py`). One of the two has to wait for the other. Were it the deletion, no site could free its disks while any other is away. A model runs no job until all sites are there, so its creation waits:
it is confirmed only once the owner has logged a claim, and withdrawn if the owner is deleting the dataset. A deletion needs the answer of just those sites whose claimed models have not arrived.
A restored owner or an heir has no claims, but learns every site's models before it deletes.

**Tried first.** The claim came before the model, so that a creation that failed left nothing. That let the site nearer to the owner win a race of two creations, and the fault test of split models could no longer make its split.
So a model whose creation exited with 75 may still lose its dataset, and its site then records a loss.

**Cost.** Away from the owner, `model create` takes one more round trip, and exits with 75 while the owner is away.

**Tests.** `tests/jobs/test_claims.py`.

An independent, model-run test found that a deletion which arrived before such a model was withdrawn counted as a loss. A site now waits up to 5 s for a model on the dataset to go.

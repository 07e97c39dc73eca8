# Deleting a dataset dropped its erasures

**Found by** an independent test of the operator's tools. Two of its three effects were known issues.

**How it showed.**

- A node was down, and an erasure was overdue on its disk. `dataset delete` silenced the problem, and the node later became ready with the erased row in `rows/`.
- A dataset that was declared again took the erased users' rows from any old export.
- While a deletion waited for an absent site, erasures were refused, although the rows stayed and the deletion could be withdrawn.

**Cause.** All that a site knew of an erasure was part of the dataset's ledger, and went with it. Erasures were refused during a deletion for that very reason.

**Fix.** Dropping a ledger keeps its erasures. Their keys pass to the next dataset of the name, and every node must still confirm that its disk is clean. So a closed dataset can take erasures too.
The entries of earlier releases are applied by the old rule.

**Cost.** The 7-byte hashes of a deleted dataset's erased keys stay in the site log. Whoever uses a name again for other users with the same keys must readmit those.

**Tests.** `test_deleting_the_dataset_leaves_its_erasure_due_on_every_disk` in `tests/node/test_overdue.py`, and `test_an_erasure_works_while_a_deletion_waits_and_outlasts_it` in `tests/jobs/test_closings.py`.

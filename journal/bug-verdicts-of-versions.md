# Held-back versions turned good, and "latest" stuck

**Found by** independent, model-run tests of jobs, of readers, of changing sites, and of a recorded history.

**How it showed.**

- With about 490 kept versions, jobs committed and "latest" stayed put, at a different number at each site.
- A version that was built on a rejected one turned good at the next choice, or when the version between was retired, and a rollback then served it.
- A site that missed one choice, or was restored, rolled every site back to a rejected version, or over a good one that it lacked.
- `promote` said "every site" while one stayed on its `rollback --here`, and `rollback` did while one was still copying the version.
- After the choice of a version whose only site was then lost, every job waited until its deadline.

**Cause.** A verdict was derived by recursion over the versions that the site happened to keep, from the last choice alone. The recursion failed after
`publish` had changed the state. A repeated choice made no new one, and a site counted as following once it had heard.

**Fix.** A manifest lists its ancestors, as runs of numbers. A choice repeats what all earlier ones accepted and rejected. The verdict is that of the
nearest ancestor that the weightiest choice speaks of, so it needs no other version and no other choice. Sites tell each other which chosen versions they have yet to
copy. One that no site has is given up, and the next job starts afresh. A default choice is refused if the site remembers a good version in between that it does not keep.

An independent, model-run test of this fix found that `rollback` still said "every site" when another admin's weightier choice had replaced it at once. That is now a conflict. It also found that copying an old version as a job's parent
undid a `rollback --here`, or made that version's job look overtaken, and that a held-back version hid a lower one which a restored site lacked. A site now records its own rollback, and which versions are copies.

Storing each verdict when the version is published was the first plan. It fails at a restored site, which never had the versions between, and whose choice can
reject an ancestor later. Applying the new rule to choices of earlier releases made "latest" depend on their order, so those keep the old rule.

**Cost and limit.** A few bytes in each manifest and choice. A manifest keeps its last 64 runs, so a rejection further back than 64 gaps in the numbers does not reach it, at any site.

**Tests.** `tests/versions/test_verdicts.py`, and the last tests of `tests/jobs/test_unserved.py`.

# A review of the documented limits

Release 0.2.0's documents admitted 37 limits, and contradicted themselves in 14 places. A limit that admits a loss, a wrong answer or a leak under the defaults counts as a bug.
This review is by the developers, from the code and the documents. Limits that are not below have a `bug-` file here, or a line under the README's known issues.

## Limits that stay

| limit | why it is no bug |
| --- | --- |
| One disk a site at a time; disks honour fsync; boot clocks agree | They are the assumptions of two copies. A greater loss is reported. |
| `node recover` loses what only the absent nodes held | An admin asks for just that, with `--yes`. |
| Each site cuts by itself, and may cut late | No cut is early, and the manifest says what each has. |
| A job without `--seal` may see part of a load | Each batch is acknowledged by itself, and the job has exactly those before its cut. |
| The same lines are added once; a matrix's keys start at 0 | A rerun and a second export are the same bytes. `--id` and `--key-prefix` tell them apart. |
| Windows, full loads, quarantine, kept cuts and accepted losses leave rows out | Each is asked for. |
| nightly.sh seals a night without files | No acknowledged row is missing, and a rerun replaces the job. |
| The owner's `dataset delete` removes every site's rows | That is what the command is for. |
| A forked reader has no thread to renew its lease | Its reads renew it. After a pause it gets `NotFound`, and never another version. |
| The result also depends on the parent, the secrets and the allowance | A failure-free run has the same ones. |
| A site waits for every keeper after most restarted | It costs time, never an answer. |
| Small data and rare items are refused or published as unknown; the budget ends | The job says so. |
| Resident memory above the budget | The excess was mapped files, which the kernel can reclaim. Anonymous memory kept to the budget when it was measured at 8M columns. |
| The fraud score passes a copy of a real user | It scores rows. |
| `open`, collusion, two sites' masks and `rehearsal_seed` protect less | None is a default that the noise relies on. |
| Backups, removed disks and published versions keep erased rows or their trace | They are outside the site's reach. |
| Data folders are not encrypted; the meter leaves out packet headers | No promise covers either. |

## Contradictions

The fixes for restores, lost homes and private prices ended most of them. These were only wording, and are mended: what takes "latest" back, which rows a version leaves out, the limits on bodies,
who "any" is, what is durable, whether privacy's bound replaces the contract, and why `fit` gives the same private bits anywhere. An internal error is no fault of a node or link, so `failed` contradicts no promise.
Hits at exposure 6 and none at 10 are chance: [near misses](exposure-budget.md#the-limit) grow steadily with the exposure.

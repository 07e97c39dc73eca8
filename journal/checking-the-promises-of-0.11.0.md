# Checking the promises of 0.11.0

This is an independent, model-run check. It recorded what clients sent and received while real nodes failed under load, and compared the records with the brief and the manual.

**In 161,549 requests under 574 faults, no acknowledged change was lost, and no version, score or lookup had wrong rows.** It found [two small bugs](#bugs-of-the-product), which are both fixed.
The last three runs, one for each policy, are on c5db842b, after the round's last change of the source. They have no mismatch.

## Method

Three sites of three node processes ran on four cores, over emulated distant links. One run had five sites, and three had no latency.
About 50 clients loaded, corrected, erased, readmitted and quarantined rows, added items, ran jobs, read, scored, rolled back, made backups, and gave or withdrew consents.
A few users got most of the traffic, and the largest site had seven times the users of the smallest. There were 2,200 users and 3,000 items in most runs, so this says nothing about scale.

Each request was written down with its times and its answer. The checker reads only that record, and imports none of the product. It rebuilds each site's rows at any moment by the manual's rules,
and compares them with every receipt, score and version that was read. Without noise, it also compares each version with an exact PCA. A private version is checked by its exact counts and its stated cost.
Two more kinds of client keep their own model, and check each answer as it comes: one declares and deletes datasets, and one runs `farspan nightly` at every site and sometimes kills it.

Faults overlapped, and half of those of nodes hit the leader:

- Nodes were killed, paused, slowed, isolated, drained or stopped at fail points.
- Disks were wiped, put back to an old state, corrupted or filled, and their syncs hung or failed.
- Links were cut both ways or one way, and slowed. A whole site was dead or cut off for 25 or 45 s.
- Clocks were skewed, and in one run hours passed at all nodes every few seconds.
- At the end, each site that had a backup was wiped, and restored from one that it had made under faults.

The recorder and the checker are not in this repository. [The fault campaign](fault-campaign.md) is the project's own, and shares no code with them.

## Runs

No seed was used twice. Jobs and versions are those of the replayed models, and *partial* ones lack a site. *Nights* are further versions, which `nightly` made.

| commit | policy | seed | requests | faults | jobs | versions | partial | nights |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c0a12c65 | open | 101 | 2,363 | 19 | 18 | 10 | 0 | 0 |
| c0a12c65 | open | 102 | 6,301 | 24 | 39 | 29 | 3 | 10 |
| c0a12c65 | secure | 103 | 12,383 | 41 | 50 | 35 | 0 | 8 |
| c0a12c65 | private | 104 | 11,879 | 41 | 73 | 8 | 0 | 2 |
| c0a12c65 | open | 105 | 15,473 | 66 | 70 | 53 | 9 | 13 |
| c0a12c65 | private | 106 | 11,637 | 37 | 45 | 13 | 1 | 1 |
| ca0708bf | open, five sites | 108 | 10,993 | 40 | 61 | 38 | 6 | 7 |
| ca0708bf | private | 109 | 11,132 | 32 | 48 | 21 | 2 | 0 |
| ca0708bf | secure, hours pass | 110 | 11,880 | 59 | 67 | 39 | 0 | 0 |
| ff5c79e6 | private | 111 | 8,189 | 29 | 14 | 11 | 0 | 6 |
| 0e8345a8 | private | 201 | 9,477 | 31 | 19 | 15 | 2 | 2 |
| 0e8345a8 | open | 202 | 12,349 | 45 | 66 | 47 | 9 | 13 |
| 0e8345a8 | secure | 203 | 10,117 | 26 | 45 | 29 | 0 | 6 |
| 0e8345a8 | private | 204 | 5,021 | 11 | 30 | 26 | 16 | 0 |
| **c5db842b** | secure | 301 | 8,609 | 21 | 51 | 36 | 0 | 8 |
| **c5db842b** | open | 302 | 9,013 | 23 | 49 | 32 | 12 | 5 |
| **c5db842b** | private | 303 | 4,733 | 29 | 13 | 9 | 1 | 5 |
| all | | | 161,549 | 574 | 758 | 451 | 61 | 86 |

They also have 7,714 checked lookups, 856 runs of `score`, 316 searches of the disks after a confirmed erasure, and 52 restores. Of the partial versions, 28 were made while that site was away.

Private jobs were the hardest to cover. At first, eleven models shared one budget, so most jobs were refused. With separate ledgers, urgent erasures refused the slow ones. With fewer of those, a dozen jobs shared the four cores, and most ended only after the faults.
The last four private runs therefore have one submitter. Seed 201 drew no dead site and no old disk, so 204 has only outages and faults of disks.

## The promises

| subject | checked | not checked |
| --- | --- | --- |
| Saved | Every receipt and load is there in the end, with its copies. Stamps follow the order of the answers. | A power loss that drops unsynced writes. Zones, and `copies = 3`. |
| A job's rows | Exactly those up to its cutoff, which follows the submission, the seal, `--cutoff` or the previous cut. A load counts whole or not at all. | |
| Whole | A version has the same bits at every site. "Latest" goes back only by an admin's word. Leases, retention, holding back and promotion. | Drift limits. |
| Resumed | No fault fails a job, and all end after the healing. A repeat has the same bits. | That last one rests on only 9 pairs. |
| Complete | A version has every site, or names those that its request left out. | Adding and retiring sites. |
| Contained | Jobs stay within their byte limits. Every payload that arrived is in its sender's ledger, and no tapped payload has a key in plain text. | Whether values can be worked out from the payloads. |
| Jobs without a site | They need a majority, and a consent from each that was neither withdrawn nor expired. None is refused for a consent that stood. They are held back without `min_sites`. No two versions share a number when the home moves. The site that returns catches up. | The larger share of noise, and that the absent site spends nothing. |
| `secure` | The accuracy contract and exact means. The manifest says so, no summary of one site leaves it, and no job may lack a site. | That the masks hide the sums. Sites with different policies. |
| `private` | Exact counts, the bound on the cost, the kinds of message, and the limit on exposure. | The noise, epsilon, and the other stated errors. |
| Declared nights | An absent night exits with 75, and no version lacks it silently. `empty_sites` is exact. An older export, a doubled addition and an export with missing parts are refused. Corrections and reruns after a kill count once. | Histories, `--parts`, manifests and cut files. |
| Loads | Ids, corrections, full loads, windows, waiting entries and deletion. A load adds no item that one user alone has had, unless the site is open. | File formats and their doubtful cases. Sizes. |
| Erasure | Keys stay out until readmitted, with or without `--purged`. They are on no disk once confirmed, even an old one. Quarantines. | Deadlines, beyond the status in the end. |
| Witnesses | No erasure or readmission succeeds while its site is cut off. One that is acknowledged just before all disks go is asked for by `site resume`, and its user stays out. `--reloaded` is refused without the lost loads, and jobs are refused until the site resumes. | Replayed loads. Replaced machines that come back. Undeclared snapshots. |
| Scores | Runs, lookups and picks equal those of the rebuilt rows, and reflect every acknowledged change. | Anomalies, beyond their keys and order. Evaluation and alignment. |
| Backups | One moment, with all that was acknowledged. "Latest" is the same after a restore. | Pruning, keys and S3. |

Upgrades, roles, the reader's other methods, installation, memory and every figure of speed are outside this check.

## The checker catches lies

**It caught all 38 falsified records,** each by the promise that the lie broke. Each was the record of seed 105 with one thing changed, such as a lost batch, a cut 15 s late, a stale lookup,
an erased key on a disk, a consent that was never given, or an erasure that succeeded during a cut.

The clients that check their own answers cannot be tested so. **Eight mistakes were therefore planted in a copy of the product, and all were caught:** an erasure without a witness, a resumption without a lost erasure,
an ignored consent, a partial version that is not held back, a sealed absent night, an older export, missing parts and a doubled addition.
The first such run never drew an older export, so the nights now take their cases in turn, and a second run caught that one. These two runs are not in the table.

## Every mismatch

### Bugs of the product

| seed | what happened | cause | state |
| --- | --- | --- | --- |
| 110 | An erasure with a deadline of 30 s was confirmed 64 s after its files were rewritten, and the status called it overdue. | A node confirms all erasures at once, but paced its epochs only by those that a stray copy held up. So a later erasure with a long deadline delayed a short one. A small test shows that, and the record's times fit it. | Fixed in df19c084, with a test in `tests/rows/test_unconfirmed.py`. |
| 203 | A quarantine got `NotFound`, and yet was listed in the end. | Its site was cut off, so the first attempt took effect and waited for a witness. The key was erased before the client tried again, and the site looked for the row before it looked for the record. Quarantining, erasing and quarantining again showed it. | Fixed in f1f53138, with `tests/rows/test_repeated_quarantine.py`. |

Three more things break no promise. A job that is cancelled at one site can be `cancelled` there and later `refused` (102, 203).
A cold job that is refused because unfinished ones come first is told that "0 of 10 is spent, with the rest reserved for nightly jobs" (104).
A restored site once logged an unexpected error for a job of a model that had been deleted since its backup (105). Under faults, nodes three times logged an exception that no task had retrieved (104, 302, 303).

### A known issue

A batch was refused after an addition with a later `as_of` (104).

### Faults of the checker

| seed | mismatch | cause |
| --- | --- | --- |
| 103 | Ten versions, 47 receipts, and some lookups and scores had a user too many, and a resumption was refused. | The client did not repeat an erasure or readmission that "has taken effect" without a witness, so the record lacked those readmissions. With them put in at the times of their requests, every row matches. The site rightly asked for the ones that the client had forgotten. |
| 101 | A correction shared its day. | That is allowed if the original had no rows, and the users differ. |
| 102, 110 | Additions before an export, and an export before an addition, were refused. | The rules of order are new. The checker now looks for the later load. |
| 102 | `Unreachable` was an unknown error, and one such submission committed. | It is a kind of `Unavailable`. |
| 102, 105 | An absent site was not ready while it caught up, lacked a partial version that was not the latest, and had no row change. | The manual says the first two, and a site without rows has none to compare. |
| 104 | Two refused jobs of an old home had the numbers of other jobs. | Only versions must have numbers of their own. |
| 104 | A job seemed to be refused for a consent that stood. | It was refused at its deadline, in words that mention consent. |
| 104, 111, 203, 302 | Four batches took 12 to 23 s. | All were erasures. Three waited for a witness, and one began as a node was isolated. No time is promised. |
| 203 | A search of the disks raised an error. | A job's folder was deleted while it was listed. |

## A second reading of changed tests

[The list of changed tests](changed-tests.md) has their authors' account.

| test | as strict as before? |
| --- | --- |
| `exposure/test_{forecast,federation}.py` | **No, in two ways.** They see one draw, as their author says. And with a `rehearsal_seed`, a site's keys do not depend on its snapshot. So they would no longer notice if a forecast and its job derived different noise, and paid twice. Both files passed once without the seed, on 0e8345a8. |
| `jobs/test_erasure_cost.py` | **Almost.** It allows ten sealed notes for nine, but only four different ones for nine. It still fails if a new leader seals the 20,000 earlier ones. |
| `versions/test_alone.py` | **Yes.** No assertion changed, and the node now surely misses the deletion, which the test is about. |
| `privacy/test_totals.py` | **Stricter.** The body is that of the expected failure, and it must now pass. |
| `campaign/sites.py` | **Slightly weaker,** as its author says. One job that holds its model for good after it is final now passes, since the cut is healed at the first such answer. The second try is as strict as the old form. |

`tests.campaign.tiles` forgot erased keys when a dataset was declared again, and recorded purged readmissions as unpurged. With `--seed 7 --days 6 --seconds 14`, the old form reports wrong tiles, and the mended one finds none.

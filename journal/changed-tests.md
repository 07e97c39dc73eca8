# Changed tests

This is an independent, model-run review of every test file whose checks, limits, waits, workloads or seeds changed between d0589ea and 7ca4bf6.
Doubtful old checks were run against the present code. The campaign and the leak search were only read. Earlier cases are in [tests that were eased](bug-eased-tests.md).

## Weaker

| file under `tests/` | what changed | verdict |
| --- | --- | --- |
| `privacy/test_answers.py` | Ratings are compared on published items only. A hopeless job's limit is 0.2%, for the default 1%. The other limits are tighter. | **Weaker, partly restored.** Four fifths of the items are compared whole again, and the default limit has a case. Both old forms fail: see below. |
| `privacy/test_messages.py` | The masks' test forces the loud loop. The check of the probes' noise is gone. | **Restored:** both loops run. One site's probes are now masked, so `leak/test_variance.py` checks their total's noise, to 15% for 10%. |
| `privacy/test_nights.py` | It forces the loud loop, and also checks the true variances. | **Restored:** both loops run. |
| `privacy/test_price.py` | It forces the loud loop, and expects one more spare. | **Restored:** nothing is forced. |
| `privacy/test_trends.py`, `known/test_answers.py` | In 7ca4bf6, a lone row's case was split into three secrets that pass and three that fail. | Chosen by result, but disclosed. **Now all 11 tried secrets run:** 8 keep the bound. |
| `privacy/test_outsized_rows.py` | A later file. Its ceiling on `variance_error` went from 0.1 to 0.25, and in 7ca4bf6 to 0.12. | **Weaker than at first.** 0.1 fails in 1 of 9 cases, which reports 0.14 for a true 0.004. |
| `campaign/validators.py` | A cold mean may have twice the noise. Accuracy is now checked. | **Weaker in absolute terms,** as [the noise doubled](bug-rows-in-small-messages.md). As strict relative to it. |
| `stored/test_releases.py` | The night after 0.2.0 or 0.3.0 must be cold, where it was warm. | As exact, but of a smaller promise, which the changelog states. |

## As strict or stricter

| file under `tests/` | what changed | verdict |
| --- | --- | --- |
| `rows/test_faults.py` | The unknown format is written by the builder, and not by changing a byte. | The old test was wrong: a changed byte is damage, which `rows/test_disks.py` checks. All three old cases remain, one holder's with a mock. |
| `jobs/test_lifecycle.py` | No plan is expected at submission, and new columns may reach a late site before its job. | The old checks were of an early plan, which is gone. Speed must now count in the first job. The late site's test is looser, but two new ones fix widths and sums exactly. |
| `jobs/test_planning.py` | The test of `worth_asking` is gone. | So is the function: every job asks every site. |
| `jobs/test_calendar.py` | Days pass on the steady clocks too. | As strict. A leap alone must now delete nothing, which `jobs/test_carried_time.py` checks. |
| `jobs/test_decisions.py` | Reports come late, and parts are returned. 99% of the cap must be spent, for 95% asked. | Stricter. |
| `exposure/test_books.py` | The checks of `covers` are gone, and a repeat is asked of `repeated`. | As strict. `covers` is gone, and `exposure/test_site.py` checks offers and repeats across sites. |
| `test_fit.py` | Two new random ids may differ. | As strict on every old field. |
| `scenarios/test_readers.py` | It runs under both policies. Private sites still need 85%, and also 90% less the cost. | Stricter. They have 87.7%, and open ones 95.0%. |
| `leak/sketches.py`, `sensing.py`, `observe.py` | The search reads the other sites' total of the probes, and no marks of single rows. | As strict: nothing else of these leaves. It must still read every field. |
| `privacy/test_noise.py` | Two payments repeat, for one. | As strict. The new message repeats byte for byte. |
| `algorithm/test_checkpoints.py` | Recomputing must cost under 1.3 times the usual work, where it had to cost more. | Stricter. A lower bound still shows that the loss happened. |
| `algorithm/test_pinned.py` | New digests. | As strict. The arithmetic changed. |
| `inputs/test_reruns.py` | The refusal needs an earlier release's state. | As strict. The correction now works, which `inputs/test_late_repairs.py` checks. |
| `rows/test_losses.py` | The reserve must have bytes, and not only exist. | Stricter. |
| `versions/test_model.py`, `test_reliability.py`, `support.py` | Manifests name their dataset, and one request fewer is allowed. | Stricter. |
| `border/test_frames.py`, `node/test_folder.py`, `node/test_roles.py`, `jobs/test_decider.py`, `jobs/test_reruns.py`, `jobs/stage.py`, `stored/test_crashes.py` | Versions, routes and names. | As strict. |
| `campaign/campaign.py`, `faults.py`, `nights.py`, `operations.py`, `broken.py` | Leaps last the night, and `BadInput` is not retried. There are more steps and one more planted mistake. | Stricter. |
| `campaign/workload.py`, `test_campaign.py` | The capped job gets a first job's allowance, and so do the recorded plans. | As strict: the cap is reached only so. |
| `campaign/power.py` | A power loss drops the note by which a node tells its own folder from a copy. | Needed, as the files are written anew. So no power loss tests that note. |

## Old checks that fail

- **The rarest items are overrated.** After four bulky nights, 59% of the rarest fifth are published. Over the whole fifth, the median rating is 0.38 for a true 0, against a limit of 0.15.
  Its zeros exaggerate that. But the published ones average 0.53 for a true 0.34, and a sixth of them point the wrong way. Their medians pass, by 0.02.
- **A hopeless job runs its passes.** On 4,000 flat rows the true cost is 8.7%, and the forecast is 0.25% to 98%. So the default limit refuses the job only after it has spent its exposure. The changelog states this.

## From 7ca4bf6 to 8455126

A second independent, model-run review, by the same method. Files that only gained tests, or the restorations above, have no row.

| file under `tests/` | what changed | verdict |
| --- | --- | --- |
| `inputs/test_reruns.py` | Correcting a load of 0.1.0 must be refused, where it had to work. | **Weaker: the old form fails,** even after a rerun has matched the batch. It is the cost of [sparing a program's batches](bug-a-program-s-batches.md), which the changelog states. No documented batch id has a load's form. |
| `inputs/test_unsampled.py` | After three loads of 0.2.0, an addition with half of their lines needs an id. | **Weaker: the old form fails.** That refusal is false, but adds nothing twice. A moved test has its default sizes again. |
| `jobs/test_identity.py`, `jobs/test_lifecycle.py` | A rival model is created while the dataset's owner is up, and its delivery is held back. | The checks are the same, but of **a smaller promise.** The old forms fail, as `model create` now needs the owner. |
| `jobs/test_unseen.py` | A mock lets a model be created without the owner. | **Restored:** it also runs without the mock, where the creation fails and leaves its model. |
| `inputs/test_quiet_misreads.py` | A later file. An empty list is refused only in a correction or a full load. A day that has all of the last one's lines needs another file name. | **Weaker than at first,** on purpose. Both first forms fail. No wrong rows follow. |
| `jobs/test_repeats_after_a_restore.py` | A later file. The test that a backup is dated by its last rows is gone. | **Weaker than at first,** as [that fix was taken back](bug-repeats-that-undid-loads.md). Other tests still check that the date is never late. |
| `versions/test_old_rollbacks.py` | One more case. | Stricter. |
| `inputs/test_added_before.py` | The warning that additions cannot be compared is gone. | As strict. They are now compared, and the rows are checked. |
| `leak/test_variance.py` | A night's probes may show only what is paid, for four times that. | Stricter. |
| `leak/test_outsized.py` | A later file. A small site's usual rows are forced into the figures. | As strict: without that there are none to compare. |
| `privacy/test_nights.py`, `algorithm/test_pinned.py` | Two more spares, and new digests. | As exact. The arithmetic changed. |
| `known/test_answers.py` | Three tests moved. The newcomer's drift is null, where it had to be over 0.5. | As strict: its bound is over 1.05, and the version is held back. All 11 secrets of the lone row now keep their bound. |
| `known/test_figures.py` | Two tests moved. | The same checks. |
| `known/test_privacy.py` | Two tests moved. The probes' test counts a second payment. | As strict. The old form reads only the first, and the new one fails if the second is left out. |
| `known/test_clients.py`, `known/test_rows.py` | Seven tests moved. A copied file and a network disk's file are refused, where they had to load without the erased user. | As strict on the rows: nobody comes back. The sorted file's first case is **restored.** |
| `known/test_sites.py` | Two tests moved. The absent site's model must have been confirmed. | As strict for a confirmed model. An unconfirmed one can still lose its dataset, which is recorded as a loss. |

The new tests of jobs, exposure and disks that depend on background work passed three to six times on a loaded machine. One race was mended: `engine/test_lasting.py` could open a file that had just taken a closed one's number.

An independent, model-run check of 092311d found that **the old `border/test_streams.py` was wrong, and the new one is as strict.**
A link gets more streams only after long bursts, which a slow sender never makes. The messages are now ready first, and no assertion or limit changed.
In the case without BBR, cut to two rounds and a wait of 10 s, a pause of 0.4 s after each message makes the old form time out, while the new one passes. The new one fails if no stream is ever added.
It no longer checks that streams are added while messages are still being published.

## Tests that changed with the one release

| test | what failed | change | as strict? |
| --- | --- | --- | --- |
| `border/test_relay.py`, a cut link | On a busy machine the two relays' measured round trips differed by tens of milliseconds, so messages were rightly dealt 9 and 11. That failed 7 of 10 runs on two crowded cores, also at 23cf76c. | The test gives both relays the same round trip. None of 10 such runs fails. | The limits are the same, but it no longer notices a wrong measurement of round trips. |
| The campaign's model that is made anew | Its cold job was refused, since both datasets now share one budget. | The admins renew the budget first. | **Not quite.** No check changed, but the renewal would hide a refund by the model's deletion, or a wrongful refusal of its first job. Reading the ledger before the renewal would mend the first. |
| `campaign/test_private_campaign.py`, promises | A night with an exposure of 0.001 had variances that added up to 3.4% too much, for a limit of 3%. Whether a run meets that depends on its timing. | The validator and its limit stay, so the campaign's command still reports it. The test passes over that one finding if the job had under 0.5 of exposure and the sum is under 10% too high. `known/test_variances.py` fails on it in every run. | **No.** It is an open bug of the solver, and the exception must go with it. |
| `scenarios/test_readers.py`, private | The AUC fell by 0.024 in a month, for a limit of 0.02, with the same bits in every run. Taking out the rule for short rows did not mend it. | That one check is an expected failure. The others still hold, and so does a limit of 0.03. | **No.** It is an open bug. |
| `test_fit.py`, the demo's bytes | Calls that no job pays for may have 32,000 bytes from a second before the cutoff on. When loading was quick, that second held the sites' first greetings, and the sum was about 36,000, of which 9,600 came during the job. | The limit covers the time from the cutoff on. | The same while a job exists. It no longer bounds the second before. |

## Tests that changed with measured variances

The author of these changes made this list, and nobody else has checked it yet.

| test | change | as strict as at 23cf76c? |
| --- | --- | --- |
| `privacy/test_price.py`, crowded rows | Each variance must be within 1% again, and the total within 0.2%. | Yes |
| `campaign/test_private_campaign.py` | No finding is passed over. A planted variance that is 3% off must be caught. | Yes |
| `campaign/validators.py`, variances | Each must be within its stated error. It must also be within 1%, or 8 times the largest row's share over the root of the exposure. Their sum's limit follows from that, and is at most 10%, or 3% from an exposure of 0.1 on. | For a first job at k = 8. **Not for the others,** where 1% is [out of reach](private-variances.md#limits). A first draft of the limit went by k alone, and a first job at k = 56 broke it, with 2.8% for 2.6%. One row made 1.8% of a variance there. |
| `campaign/night_validators.py`, the limit on exposure | A site that lost its books may owe what the jobs before that loss spent. It could owe the allowances of all jobs, later ones too. | **Not quite.** Such a site pays again for jobs before its last renewal, as [the docs say](../docs/exposure.md#after-a-restore), and that can pass its limit. |
| The campaign's model that is made anew | The budgets are read before the deletion, and again before the renewal. | Yes for refunds. The renewal stays, so a wrongful refusal of that first job would not show. |
| `privacy/test_departures.py`, erased users | Their trace must fade as the docs say, and be gone after 45 nights, for one. | **No.** Each item's fall is [0.7 deviations](items-that-leave.md#what-failed) of a night's noise. |
| `privacy/test_departures.py`, no spare exposure | Items of 150 rows must go in one night, and those of 50 in ten. It replaces an expected failure, which asked for 50 rows in one night. | A smaller promise, which is kept |
| `privacy/test_variances.py`, close errors | `variance_error` had to be under 2%. It must now be under 7 deviations of the uncapped sum, which is about 38%. The limits on the true errors are the same, and a new test plants rows at the bound. | **No.** One row at the bound is 6% of the weakest variance there, so [2% cannot be stated truly](private-variances.md#limits). |

## Tests that changed with the stated error of means

The author of these changes made this list. The next section checks it.

| test | change | as strict? |
| --- | --- | --- |
| `known/test_small_crowds.py`, erased clubs | It asked for all of 12 clubs in two nights, which now depends on the draw. `privacy/test_erased_means.py` asks for 9, and that all are within `mean_noise`. | **No.** An expected failure stays, for a club among many like items. |
| `privacy/test_departures.py`, 45 nights | Its margin came from `mean_noise`, which has grown. It now names the sums' deviation. | Yes |
| Other checks against `mean_noise` | None, but the figure is up to 4 times larger. | **Not quite.** `privacy/test_erased_means.py` also bounds the figure and the error by the sums' deviation. |

## From a34d072 to 90617c0, and three older changes

This is an independent, model-run review. The tests that it tightened were run, and the others were only read.

| test | verdict | what now escapes |
| --- | --- | --- |
| `privacy/test_variances.py`, close errors | **Weaker, and tightened.** The old 2% asked for a figure that planted rows make false. The new limit of 39% grew with the job's own row bound. It is now 4.5 rows at the bound, about 28%, and never over 30%. On 23 seeds the error was 1.8 to 3.4 rows. | A stated error that widens by up to 80%. |
| The same file, and `benchmarks/verdict.py`, on `variance_error` | The moved tests have their limits and seeds. But a null error passes, and nulls are now common. | Under `epsilon`, 3 of the test's 4 versions state null, so only the true error's limit of 10% checks them. |
| `leak/`, short rows | **Stricter.** Short rows could not fail the search before. A control at an exposure of 1,000 fails as it should. | Without `--short-half`, Gowalla needs at least 65 guessed rows to fail, and has 11. One row that leaks in every draw counts once. |
| `leak/test_single_rows.py`, one large value | **Slightly weaker, with reason.** Leading 4 lines was counted as leading 200. | A line for that item in 2 of 4 jobs, where chance gives 1 in 25. |
| `engine/test_damage.py`, `test_memory.py`, `test_tile_cache.py`, `campaign/repeats.py` | **Stricter.** A job with damage must commit the same bits, where it could be refused. The tests that went were of mapped and reused files, which are gone. | Arrays that were read are no longer checked to be read-only, though readers share them. `algorithm/test_attempts.py` still catches a write. |
| `jobs/test_planning.py`, `privacy/test_release.py`, `algorithm/` | As strict. | |
| `benchmarks/verdict.py` and `real_night/check.py`, on `mean_noise` | **Weaker, and not restored.** The figure grew about 3.5 times for erased clubs, in first jobs too. `verdict.py` now also holds the worst item to 6 times it. That was at most 5.2 in 8 first jobs. | Noise on all means that grows several times. Only `privacy/test_erased_means.py` and the campaign were seen to bound that without the figure. |
| Erased clubs | **Weaker, and tightened** from 9 of 12 to 10. The expected failure asked for 12. | 0.6.0 removes 3 clubs in 4, so it would meet 9 in 65% of draws, and 10 in 39%. Twelve clubs cannot guard this gain. |
| Ratings of components that chance has picked | **Weaker.** An expected failure asked for an overrating under 0.15. `privacy/test_ceilings.py` asks only for the least rating, and `verdict.py` passes over such ratings. The two other moved tests are the same. | A line that is pure noise may be rated 0.3. |
| `node/test_status.py`, moved to `page/` | **Stricter on the whole.** The dots of a finished job's rounds had gone unchecked, and are **restored.** | That the page's answer says "down or cut off". `scenarios/test_why.py` checks those words outside the page. |
| `engine/test_jobs_at_once.py` | As strict. From 8391cb7 to a34d072 it only gained tests. One of those changed with its rule in 2ae1e60, and is as exact. | |
| `known/test_leftovers.py` | Its seven tests went before 8391cb7, and the empty file is now deleted. Damaged scratch, an unconfirmed model and a long row's squares have **as strict** successors. Mended erasures and the question about a user's item went with their features. **Two are weaker.** | A repair is repeated only under its id, since without one it is a new load. A site that missed an old release's deletion must now record a loss, which the old test called the bug. |

### Whether the claimed limits are shown

| claim | verdict |
| --- | --- |
| [A true error is at least the share of a row at the bound](private-variances.md#limits) | **Not shown at the default limit.** The argument is sound, but it takes the mu of one try, which is this solver's constant. A job's releases add up, and that page gives a night a mu of 5.2, which is over 4.5. Even if granted, it explains 6%, where 12 to 21% is stated. |
| No design states under 20% on a night under `epsilon = 13` | **Shown,** for that row bound and 4.5 deviations: 4.5 / 0.27 rows of 1.2%. It does not show that the error must be null, which starts at 100%. |
| A variance is no more exact than its largest row's share over mu | **Shown,** as a deviation: 0.7% for a share of 0.24% and a mu of 0.36. |
| A component that is mostly one row has no measurable variance | **Shown only where no row may be confirmed,** as under `epsilon`. [The default limit allows that](short-rows.md#sums-that-the-search-does-not-read). The mistyped cell rests on the same argument. |
| [A short row of popular items is guessed whether or not it took part](short-rows.md#limits) | **Shown** by the controls: 8 guesses with those rows, and 9 without. |
| Taking part may make a short row of rare items likelier to be guessed | **A measurement, and no limit.** Some effect must exist, but nothing shows that it must be this large, and no tighter rule was tried against it. A range of 0.7 to 6 rules no leak out, and the runs were of 0.6.0. |

### One copy of crowded shards

`algorithm/test_grid.py` expected 4 to 16 groups for the full target on 64 nodes. A group of one now needs no second copy, so it expects exactly 64.
The old range is checked on 2M rows, where a grid still pays.
`jobs/test_footprint.py` expects 1.1 to 1.32 bytes for each further entry of ones, where two copies took 2.4 to 2.88.
`kernels/test_products.py` allows 1.25 and 2.1 bytes an entry in all, for ones and counts, where it allowed 2.5 and 4.8.
`kernels/test_gpu.py` counts a shard's copies to the card directly, as the launch that it counted is gone.

## Tests that changed when the stubs went

The author of these changes made this list.

| test under `tests/rows/` | change | as strict? |
| --- | --- | --- |
| `test_stubs.py` | `test_changes.py` compares patched rows with whole ones, entry by entry, through the same kinds of change and quarantines. | Yes |
| `test_counts.py`, a short listing | It now shortens an answer of pages. | For whole files. Pages of a part of a file were never counted, and have their checksums. |
| `test_counts.py`, crafted digests and their key | Removed, as no digest decides anything. `test_changes.py` tries two keys with one hash. | The mechanism is gone. |
| `test_compaction_races.py`, cached stubs | Removed. `test_changes.py` runs with compaction going on. | The mechanism is gone. |
| `test_faults.py`, long rows | It no longer sets `SLICES_A_TASK`, which is gone. `test_unpacking.py` and `test_changes.py` join shards of several parts. | Yes |

### Raw tiles that last

Tiles by column no longer last, and rows have no identities. These tests changed with that:

| test | now |
| --- | --- |
| `kernels/test_patch.py` | Histories of patches must give the very bytes of fresh tiles, as before, but by entries. |
| `algorithm/test_lasting.py` | The same nights, storms and twins. Its nodes patch by the difference of two matrices, and guess a wrong number of shards. Its removal of rows between jobs moved to `engine/test_tile_cache.py`. |
| `engine/test_lasting.py` | The counts of reused rows are as exact. Rows that gain entries are now reused, rows are scaled down, and all nodes restart. **A full load must now lay out every row,** where it reused the equal ones. |
| `engine/test_tile_cache.py` | It keeps its three subjects. It adds random histories, restarts, old disks and lost loads. A day is shed before it expires, and tiles that miss that time must go. |
| `campaign/repeats.py` | It asked each node's tiles to have fewer rows after an erasure. But a node that missed a job keeps its older copy, which also gains rows by that patch. It now looks for every erased key in the files, at once and when they list all kept rows. |
| `algorithm/test_grid.py` | The test that nodes keep their strips from night to night went with that feature. |

## Tests that changed with the digest of tiles

The author of this change made this note. `privacy/test_noise.py` took digests of five CSR shards, one of which had indices that did not ascend and so cannot be laid out.
It now takes those of five valid shards' tiles, which differ in the same ways, and also checks that equal shards have equal digests.

## Tests that changed when private releases were sent together

The author of this change made this note. It redrew all noise, and four tests then found a cost of over twice the miss plus 0.1%.
Those assertions are now strict expected failures in `known/test_overstated_costs.py`, three of them over more secrets. The same jobs' other promises stay in `privacy/test_price.py` and `test_answers.py`.

| case | missed, reported | other secrets that fail, before | after |
| --- | --- | --- | --- |
| A harmless trend, without spare exposure | 0.21%, 0.52% | 3 of 6 | 5 of 6 |
| A night on a flat spectrum | 4.0%, 8.1% | 1 of 24 | 0 of 24 |
| Regions of short rows | 0.75%, 2.3% | 2 of 6 | 1 of 6 |
| The first job of chain 7009 | 0.07%, 0.54% | not counted | not counted |

`privacy/test_release.py` also counts calls of `Outlet.several` as places that release, and `leak/observe.py` watches `Probes.grams`, through which `gram` now goes.

## Verdicts on the changes for one lasting copy

This is an independent, model-run review of the lists from "One copy of crowded shards" on. It rests on reading the changes.

| test | verdict | what now escapes |
| --- | --- | --- |
| `algorithm/test_grid.py`, `jobs/test_footprint.py`, `kernels/test_products.py`, `kernels/test_gpu.py` | As strict, for one copy. | |
| `rows/test_stubs.py`, now `test_changes.py` | **Stricter,** as it compares entries. | Its random histories have no corrections, and one [bug](check-of-kept-tiles.md#what-was-wrong) lay there. |
| `rows/test_counts.py` | **Slightly weaker,** as its author says. It tried one shard and four, and now tries one. | A short answer for a part of a file. |
| `rows/test_compaction_races.py`, `rows/test_faults.py`, `algorithm/test_lasting.py`, `privacy/test_noise.py` | As strict, or the mechanism is gone. | |
| `engine/test_lasting.py` | **Stricter,** with restarts and scaled rows. A full load's reuse went with the feature. | |
| `engine/test_tile_cache.py` | **Stricter on the whole.** | Its test of damage now has one shard, so it no longer shows that the others stay. |
| `campaign/repeats.py` | **Stricter.** The old test was wrong for a copy that gains rows, and any shrinking passed it. The new one looks for each erased key. | Entries that stay behind without their key. `campaign/tiles.py` compares those. |

## Rows at the bound

Rows of unit length now get a bound of exactly 1. `benchmarks/verdict.py` counted those that its own rounding put over it, and so faulted `bounded_share` in 21 of 240 jobs.
It now allows 1e-12. Three of those jobs were run again, and had no fault.

## A race in the test of reruns

`inputs/test_reruns.py` removed a site's files, waited until any one was known to be lost, and then expected the load's. Under load, that failed within 12 runs in each of four tries.
It now waits until some load is named, and asserts the same. It then passed 72 of 72 runs.

## The planner's new model

Four tests in `jobs/` assumed the old model's form.

- The test of slow links now has fast cores, so that its outcome does not depend on the fitted weights.
- Sites on one machine took six times as long as sites apart, within 10%. They must now take their CPU time over the cores, within 2%, since a site alone also waits for its event loops.
- Slower links added their whole time to a precedent's. Sending now overlaps with computing, so the time is bounded from both sides, and halving the links again must add their time within 10%.
- An endlessly fast disk must give the same time as none to six digits, and no longer exactly.

## Variances that lie in ten rows

`privacy/test_variances.py` asked that no such variance be 30% off in eight nights of one secret. Only `variance_error` is promised of a single night, and it was null in those that failed.
Over 16 secrets, 5 of 128 nights are that far off, so the test failed for 5 secrets. [Three changes to the caps](private-variances.md#caps-for-a-crowd) left that rate as it was.

It now runs 24 nights on the same rows, and each must keep its stated error. Their worst errors must have a median under 10% and a mean under 15%, and at most three may reach 30%.
That is stricter for usual nights, and less strict for rare ones: if 15% of nights reached 30%, that count would pass half the time, and the old test a quarter.
It fails if nights raise no caps: four then reach 30%, and the mean is 21%.

## Costs, crowds and trends

- Two tests in `privacy/test_crowd.py` limit `unseen_cost`, which now also covers creeping trends. They keep their limits with that part patched away. A check found that the whole figure then had no ceiling, so a new test holds it under 5%.
- The expected failures in `known/test_overstated_costs.py` and `known/test_nights.py` accepted any failed assertion. Each now accepts only its own fault.
- The one for a night that takes noise for a trend passed on 150 secrets, so twelve of those are an ordinary test. A look still has a small chance of a false spike.
- Chain 10134 of `privacy/test_answers.py` reports 1.67% for a miss of 0.72%, which is over twice that plus 0.1%. It is **weaker** now: it keeps its other promises and a factor of three, and the close cost is an expected failure.
- The one for a trend that the spares hold in part fails for about one secret in 16, so it now tries several.

## Items that a first job left at zero

`privacy/test_answers.py` checks that nights bring such items back, and first makes sure that over 5% were left out. Once totals were rounded evenly, its first job left out only 4%.
Its rows now have 14,000 columns for 12,000, which leaves out 11%. Every limit is as it was.

## Verdicts on the changes for 0.8.0

This is an independent, model-run review of the sections from "Rows at the bound" on, and of every other test that changed after f1e2299.
All were read as differences. The old forms of the doubtful ones were also run on the new code.

| test | verdict | what now escapes |
| --- | --- | --- |
| The 1e-12 in `benchmarks/verdict.py` | As strict. It covers only float64's rounding of a length, and the limit on the share is unchanged. | Rows that are over the bound by less than that. |
| `inputs/test_reruns.py`, in dc1f99e | As strict. The wait has a time limit, and the same list is asserted. | A short delay before a lost load is named, which nothing promises against. |
| `privacy/test_crowd.py` | **Weaker, partly restored.** Four cases patch the product, and all four fail without that: quiet nights state an `unseen_cost` of 1.2 to 3.2%. The review asked for the ceiling of 5%. | A quiet night no longer shows that its two costs together are under 1%. The manual says so. |
| `privacy/test_erased_means.py`, `privacy/test_outsized_rows.py` | **Weaker.** They keep their limits only with a part of `mean_noise` patched away, and five of the six old cases fail. The errors themselves are held as tightly as before. | The real `mean_noise` is about 4 times the old ceiling in one, and 18 times the true error in the other. Only the second has a new ceiling. |
| `privacy/test_variances.py` | **Weaker for rare nights, restored as an expected failure** in `known/test_variances.py`, with the limit of 30%. Stricter for usual nights. | Nothing. Of 384 further nights, 11 were 34 to 98% off. All of those followed 4 of the 24 first jobs. |
| `jobs/test_planning.py`: slow links | **Slightly weaker,** as the workload changed. With ordinary cores, one of the three old cases fails. | A site whose links are 2.5 times slower keeps an equal share there. No run has measured what that costs. |
| `jobs/test_planning.py`: one machine | **Weaker.** The ratio had to be 5.4 to 6.6, is now 4.9, and must be over 3. The check to 2% compares the model with its own CPU time. | An error in that CPU time. |
| `jobs/test_planning.py`: a precedent; `jobs/test_footprint.py` | As strict or stricter. The two times of the endless disk differ in the ninth digit. | |
| `known/test_nights.py`, `known/test_overstated_costs.py` | **Stricter,** since another fault no longer counts as expected. | |
| Expected failures that were removed | As strict. The crowd's case now runs 10 secrets at each of two sizes, and its old form passes with all 40. Two cases had at first gone without a successor: the flat spectrum, and job 8232, whose cause job 9020 now tests. | |
| `privacy/test_answers.py` | As strict. More columns restore the test's precondition, and leave more items to bring back. | |
| `privacy/test_{bulky,ceilings,fresh_jobs,price,ratings,trends,wire}.py`, `privacy/trials.py` | As strict or stricter: more cases, with the same limits. | |
| `backup`, `client`, `engine`, `exposure`, `node`, `page`, `scenarios`, `stored`, `campaign/validators.py` | As strict. They match reworded messages or new signatures, or add cases. | |
| `benchmarks/real_night` | As strict. No check changed. By reading, the generator draws the same rows. | Each job is now planned before its clock starts, so its time may lack a first measurement of links or disks. |

## The cost of a night on a wide catalogue

The test asked that one night's cost rise by under 0.1% of the variance. That fails for 2 of 16 secrets, and for 3 of 16 in 0.7.0, and new noise made its own secret one of them.
It now holds the mean of six secrets to that limit, and each of them to its bound. That is weaker for a single night, so the old limit stays as an expected failure in `tests/known`.

The test of variances under a limit on epsilon changed in the same way. Its stated errors must now hold for five secrets, but its limit of 10% only for their median. That is weaker too,
and the old limit stays as an expected failure.

## Checks that were restored for 0.8.0

| test | now |
| --- | --- |
| `algorithm/sweep.py`, `benchmarks/verdict.py`, `benchmarks/real_night/check.py` | A null `variance_error` let any variance pass. It now excuses none that is off by a factor of two. |
| `border/test_relay.py` | The test of a cut link still gives both relays one round trip. A new one checks the measured round trips, direct and relayed, on links of 500 ms, which a busy machine cannot blur. |
| `rows/test_counts.py` | The old test spoilt a holder's cache of listings, with one shard and with four. Today's cache is of page tables, and a new test spoils that, with one shard and with four. Shortening the answer itself after its checksum has passed is noticed only for whole files: with four shards, 98 of 99 rows came. No fault of a disk or link can do that. |
| `campaign/test_private_campaign.py` | [Two tests of the checker](bug-checker-tests-needed-luck.md) no longer depend on which jobs commit. |
| `test_fit.py` | The limit of 32,000 bytes outside jobs covers the second before the cutoff again. Only the small calls by which starting sites poll each other are left out of that second. |
| `node/test_deployment.py` | Its holder of the old certificate shared the file that is issued again, and a client now rereads that. It gets a copy, and must be locked out as before. A client of the replaced file must also go on working. |
| `engine/test_tile_cache.py` | Damage is tried on one of four shards again, and the other three must be reused whole. |

Independent, model-run reviews found these tests weaker after the fixes for 0.8.0:

| test | what now escapes |
| --- | --- |
| `privacy/test_drowned_items.py` | It allowed no refused night, and now allows half. Over 12 secrets, 7 of 48 nights are refused, and 8 were before. The old form is an expected failure in `known/test_heavy_users.py`. |
| `jobs/test_erasure_order.py` | Its random repeats keep their ids. One under a new id keeps a readmitted key out, which `known/test_restores.py` shows. |
| `jobs/test_repair.py`, and the tests of retiring and of wiping all sites | Each has lost one order of events. |
| `border/test_relay.py`, round trips | A first sample that is always too high. |

## Checks that were restored for 0.9.0

| test | now |
| --- | --- |
| `engine/test_memory.py` | An array from a scratch file must be read-only again. The product failed that: readers shared one writable copy. It is now read-only. |
| Private accuracy | [The row bound's own cost](bug-the-row-bound-s-own-cost.md) is checked against the true rows. |

Independent, model-run reviews found these tests weaker after the fixes for 0.9.0:

| test | what now escapes |
| --- | --- |
| `privacy/test_answers.py` | Beside a trend in very few rows, one residual may be over a fifth off, and a noisy night may be refused. Both old checks are expected failures. |
| `border/test_streams.py` | A sender that is merely slow. |
| `campaign/workload.py` | One refusal of a model's last job for its budget, since the job is submitted again after a renewal. |

## Tests that no longer follow the machine's speed or one draw

| test | change | why it is as strict, and what escapes |
| --- | --- | --- |
| The campaigns, `until`, and the waits for jobs in `jobs/test_faults.py` and two scenarios | Their limits are in seconds of [the machine's clock](running-the-tests.md#limits-that-follow-the-machine). So are a campaign's silences, and its loaders' and readers' pauses. No constant changed. | On a fast, idle machine that is the wall clock. It never stops, so a stall fails on any machine, as `test_machine_clock.py` checks. A product that used up the cores by itself would get more time. On an idle machine of half the speed, each limit is about twice as long. |
| `jobs/test_faults.py`, the site that slows down | The plan must spare it for a whole period of the nodes' probes before the job starts. | One more condition. The throttle now gives the tenth that the test asks for, where a busy machine gave more. |
| `engine/test_stragglers.py`, the process that keeps stopping | A late stop lasts as much longer. It starts early, at full priority. | The stated share of the time is the same. |
| `border/test_streams.py`, the sender's speed | It is measured by the machine's clock. | The same on a fast, idle machine, and about twice as lenient on one of half the speed. |
| `border/test_relay.py`, the link that was slow | It starts early, at full priority. | No check changed. |
| `privacy/test_promises.py`, which now has the known faults too | [Rates in place of one draw](judging-private-jobs.md#a-verdict-that-holds-for-any-draw). Twelve more faults are listed. | **Weaker for one case:** a new fault that shows in only some of its draws is now just counted. A listed fault that is gone fails nothing. |
| `leak/test_rare_items.py` | The mean of three draws must be under 0.1, or else that of up to 40. | The same limit. In 4 of 78 draws a night keeps all 100 items' lines, so three draws failed one time in seven. |
| `privacy/test_large_passes.py` | The error of one draw must be under 0.005, or else the mean of up to six. | The same limit, on a mean. Thin rows gave 0.0043 to 0.0051. |
| `jobs/test_erasure_cost.py` | A new leader had to seal under 10 notes for two sites. It may now seal 10, of which under five may differ. | If it tells the sites once before the next erasure, it repeats one note for each. A pause of 3 s gave that every time. |
| `campaign/sites.py` | If the cut falls into the round trip for which a final job still holds its model, the site is healed, a job runs, and it is cut off once more. | The deletion must still succeed while the site is cut off. A job that only sometimes stays open for too long can escape. |
| All tests on the stage, and `backup/test_forgotten.py` | [A clock of the event loop's own](a-clock-for-tests.md), and one more wait in the latter. Clients wait for a silent node without a limit of their own. | The tests' limits are the same. A service that blocks its loop, or a needless wait within those limits, escapes there. |
| `leak/test_measures.py` | The noise on each pass is also measured for a large job. | One more case. No test yet compares a large job's `wrapped` and `high` messages with the real nodes' taps. |
| `exposure/test_{forecast,federation}.py` | Their sites drew a new secret in each run. They now have `rehearsal_seed = 0`, the first that we tried. | **Weaker: they see one draw.** In 1 of 40 draws, a dear job passed its forecast and was refused only at its end. In 1 of 27, the status gave 35.22% for 34.97%, probably because it is not noted again when a job recounts its items. Both are known issues. |

`test_fit.py`'s dear job still rests on one draw. Under one change of bits it missed 4.7% and stated 3.3%, which is outside its bound. Under the next it passed. Other tests on real nodes have not been tried under several draws.

## Changes for the release of 0.11.0

| test | change | why it is as strict, and what escapes |
| --- | --- | --- |
| `versions/test_alone.py`, the node that is cut off | It now also loses the answers to its own calls. Through those it heard of the deletion in 9 of 79 runs on busy cores, so an expected failure passed. It now does so in none of 200. | The cut is complete, and no check changed. |
| `stored/test_recoveries.py` | A refusal now lists lost loads too, which broke the test's pattern. | The new pattern still demands exactly one lost erasure, and the test also demands the lost load. |
| `stored/test_outages.py` | A stored job that never committed had to be refused because its home had moved. It may now also be refused for its arithmetic, which any later build has changed. | Both causes are true, and the returning site may find either first, as it did on two cores. The job must still be refused, and the test still checks that this site learns of the new home. **Weaker:** only `jobs/test_absence.py`, on fresh state, now demands the refusal for a moved home. |
| `campaign/tiles.py` | Its own record of the rows forgot erasures when a dataset was declared again. | Its comparisons are the same, and forgetting them now fails. |
| `scores/test_farms.py`, the private site | The first warning had to name the farm's strongest component. Now any may, and every component that is named must list exactly the farm. | The farm lies about evenly in components 1 and 6, and warnings come in the components' order. So the old form failed in 13 of 120 draws. The new checks held in all of them. |

A second, model-run reading of the seeded tests in `exposure/` found one more gap. A rehearsal's keys do not derive from the snapshot, so those tests would not notice a forecast and its job that pay twice.

## From 8ac9f2a8 to release 0.12.0

These are independent, model-run readings of the changes up to 4ce3202e, and the tests were not run for them.

| file under `tests/` | what changed | verdict |
| --- | --- | --- |
| `../benchmarks/verdict.py`, `test_fit.py` | Their limits on the miss use `privacy_cost`, which now includes `unseen_cost`. So does the former's limit on the total variance. | **Looser** wherever the unseen part is over 0. This follows the manual. `privacy/judge.py` subtracts that part again, and keeps the old bound. |
| `known/private_faults.py` | One more fault is listed: chain 20669 may miss more than it foresees. | **Looser by one case.** It failed in 4 of 8 draws, and in 3 of 8 under 0.11.0, so it seems to be no regression. |
| `privacy/test_refusals.py` | The night with far rows runs under one secret, where it ran under three. | **Weaker in its draws,** but stricter in its check: the stated cost must now always exceed the miss. |
| `privacy/test_release.py`, `leak/crossing.toml` | A new message without noise tells the powers of two of what the distance bound took from a site's rows. It is exempt from the check of sensitivity, and is classed as a size. | **Wider by design.** A new test demands that, of its jobs, only the one beside years and without an epsilon sends it. |
| `backup/test_undeclared.py` | A replay no longer forks the items, so the test demands equal catalogues and scores in place of two refusals. | Stricter for the replay. **Weaker for a fork,** which an undeclared snapshot can still cause. `jobs/test_identity.py` checks both refusals, but on the stage and with the new guard mocked away. |
| `campaign/test_sites_campaign.py` | A site no longer settles a loss with a false "reloaded". It resumes as "lost", and the checker is patched to overlook that word. | **Weaker.** It shows that the checker sees missing rows, but not that it reads a real false settlement. The product now refuses that word. |
| `campaign/replays.py` | It is a new file. After skewed clocks and a snapshot, a backup may now meet a conflict, and is then tried again after another replay. | **Weaker than at first.** This allows for a known issue, which `known/test_restores.py` shows. Any other conflict in that state passes too, if the replay clears it. |
| `jobs/test_footprint.py` | The test that a tall job is refused on half the disk that it needs is now an expected failure in `known/test_disks.py`. | **Weaker than at first,** though that test was added after 8ac9f2a8. The refusal also hit jobs that fit. Such a job now gets only a warning, which is a known issue. |
| `jobs/test_nights.py` | It is a new file. Its test of a longer deadline no longer demands that the hasty scheduler is refused. | **Slightly weaker than at first.** The patient scheduler must still get the second job, now with and without `min_sites`. |
| `deploy/airflow_runs.py` | While a site is down, the command itself tries again, so the task succeeds at its first attempt. | **Slightly weaker:** no case has real Airflow retry a task. |
| `scores/test_farms.py` | At the private site, the expected component comes from the farm's scores, and not from its loadings. | **Slightly weaker,** since the warning finds it in much the same way. |
| `stored/test_releases.py` | The correction of an old release's history passes `again`, because one line coincides with another addition. | **Slightly weaker.** The check for repeats is waived for the whole correction. Changing that line would keep it. |
| `inputs/test_repeats.py` | The day is dropped by the new kind of log entry, which notes the loads that it drops. | As strict for new entries. **Slightly weaker** for a day that 0.11.0 expired too early, which the test no longer covers. |

The other files are as strict or stricter, and most only gained cases. Two that were weaker for a time are restored: `inputs/test_random_commands.py` no longer waives the check for repeats, but only the new refusal of an addition after a day's full load, and `backup/test_uploads.py` again has its case of an unknown error, now as a lasting refusal. The test of the deleted `known/test_erasures.py` and one of `known/test_memory.py` became ordinary tests, and the new expected failures in `known/` record open bugs. Four files in `jobs/` mock the new guard away to make their fork, and keep their assertions. A few in `inputs/` pass `again` or use other lines where the new rules demand it. `scenarios/test_absent_week.py` has a shared helper and other seeds for its rows, with the same checks. `scenarios/test_nights.py` and `backup/test_object_store.py` expect the exit codes that the changelog states. `scores/test_folder.py` gained three cases, and `base/test_reserve.py` changed only a mock.

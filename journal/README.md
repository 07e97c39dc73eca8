# The design journal

Each entry gives a problem, the options that were tried with their figures, and the choice. An entry describes the code of its time, and [the docs](../README.md#documentation) describe today's.
Under each subject, the decisions come first, and then the bugs that shaped them.

## The open solver

- [Both loops without noise](loops-without-noise.md)
- [Why the solver is a merged start and accelerated EM](solver-design.md)
- [One loop over lazy parts](one-loop.md)
- [Knowing when to stop](stop-rule.md)
- [Do nights need a margin?](a-margin-for-nights.md)
- [Warm starts](warm-starts.md)
- [Fewer products in an open job](few-products.md)
- [Spending fewer rounds and bits](rounds-and-bits.md)
- [Flat spectra](flat-spectra.md)
- [Dominant directions](dominant-directions.md)
- [The moments in bands](moments-in-bands.md)
- [A strong component's error must not drown the weak ones](strong-beside-weak.md)

<details><summary>Bugs</summary>

- [Shuffled items passed the gate, and `textbook` missed a direction](bug-drift-and-textbook.md)
- [Open jobs committed garbage](bug-garbage-from-a-growing-mix.md)

</details>

## Speed and size

- [Costs that grow with the columns, or take one core](serial-costs.md)
- [What a job needs at 8M columns](full-width.md)
- [One site with long round trips](a-distant-site.md)
- [Checking the answers of real nights](checking-real-nights.md)
- [Both crowded products from one copy](one-copy.md)
- [The products and the walks with every core busy](products-on-busy-cores.md)
- [How often a night reads the rows](reads-of-a-night.md)
- [Weighting without rewriting the entries](weights-as-factors.md)
- [Folding a row's days](folding-days.md)
- [Bounded sums at the speed of open ones](bounded-sums-in-bytes.md)
- [Fewer passes and bits in a large private job](large-private-jobs.md)
- [A private round's work for each column](work-for-each-column.md)
- [Masked sums send their low bits first](low-bits-first.md)
- [What is left beside the entries: event loops, dense algebra and thin rows](event-loop.md)
- [Products with rows that lie on disk](streaming.md)
- [Whether a job fits](job-footprint.md)
- [Memory for work on whole shards](shard-memory.md)
- [Speed on one machine](speed.md)
- [The sparse kernel](sparse-kernel.md)
- [Products with a narrow dense side](integer-products.md)
- [Making a pass cheaper on the new engine](narrow-passes.md)
- [Products on short shards](short-shards.md)
- [A grid for one product only](grid.md)
- [Tiles that stay from night to night](lasting-tiles.md)
- [A check of kept tiles, factors and sampled starts](check-of-kept-tiles.md)
- [The products on a GPU](gpu.md)
- [The lossy codec](lossy-codec.md)
- [A critical path that is carried along, not reconstructed](critical-path.md)
- [A cheap private night](private-speed.md)
- [Running 40M x 8M x 200](full-shape.md)
- [The new engine at full width, thin and at a true 1% fill](true-fill.md)
- [Figures of releases up to 0.7.0](earlier-figures.md)
- [Figures of release 0.8.0](figures-of-0.8.0.md)
- [One site's real share, on real machines](real-share.md)
- [Rehearsing that share: many machines, checked](rehearsing-a-share.md)
- [The whole share: a cold job and nights, checked](whole-share.md)
- [The whole share under the default policy](private-share.md)
- [Planning a job without delaying it](job-planning.md)
- [A cost model that counts today's jobs](cost-model.md)
- [One memory budget for jobs that run together](jobs-at-once.md)
- [`farspan fit` without nodes](fit-without-nodes.md)
- [Checksums of scratch files](scratch-checksums.md)
- [Where the time of a private night goes](where-the-time-goes.md)

<details><summary>Bugs</summary>

- [A loader could keep a row's old entries in use](bug-crafted-digest.md)
- [Damage to the tiles that last between jobs gave wrong versions](bug-damaged-tiles.md)
- [A job lacked rows when digests were cached during a compaction](bug-short-listing.md)

</details>

## What leaves a private site

- [Masks without noise](secure-policy.md)
- [One way out for a private site](one-release.md)
- [Bounded rows, noise and masks](privacy-noise.md)
- [The noise, and its accountant](gaussian-noise.md)
- [How far the guards go](privacy-guards.md)
- [Single rows in the lines of rare items](short-rows.md)
- [Searches for single rows, before and after](searches-of-single-rows.md)

<details><summary>Bugs</summary>

- [Rows could be read off `variance`](bug-heavy-row-in-the-probes.md)
- [The single sums name the item of a large row](bug-large-row-named-by-its-sums.md)
- [A trend's marks gave away a long row's own items](bug-own-items-in-marks.md)
- [Whole rows could be read off the small messages](bug-rows-in-small-messages.md)
- [Messages showed more than was paid for](bug-shown-beyond-the-books.md)

</details>

## The privacy budget

- [How the private loop spends its exposure](spending-the-exposure.md)
- [A cheaper look for rivals](a-cheaper-look.md)
- [Counting short rows under an epsilon](counting-short-rows.md)
- [Far rows that no night can see](unseen-far-rows.md)
- [The exposure budget's books](exposure-budget.md)
- [One ledger, with two limits](one-ledger.md)

<details><summary>Bugs</summary>

- [One node's old configuration voided a site's `epsilon`](bug-one-node-s-file-voided-epsilon.md)
- [The total epsilon omitted jobs without noise](bug-the-total-epsilon-omitted-exact-jobs.md)
- [The same rows got a fresh budget under another name or day](bug-budget-by-name.md)
- [Exposure was spent unasked, and refunded by a restore](bug-exposure-spent-unasked.md)
- [A restore refunded exposure after jobs that another site had refused](bug-refund-after-refused-jobs.md)
- [A repeat got other bits after a renewal](bug-repeat-after-a-renewal.md)

</details>

## The accuracy of private jobs

- [Ruling out what a private job has not seen](ruling-out-rivals.md)
- [A large cold private job starts on a sample](large-cold-jobs.md)
- [What a private job costs](private-cost.md)
- [How a private night finds what has changed](private-nights.md)
- [A private job's variances](private-variances.md)
- [A small night's total variance](a-small-night-s-total.md)
- [Accuracy and ratings of small private jobs](small-private-jobs.md)
- [Items that no row has](items-that-leave.md)
- [Items go by their rows, not by their masses](items-by-their-rows.md)
- [Why nights are refused under both powers, and in a long year](weighted-nights.md)
- [What a few long rows can hide from a private job](hidden-crowds.md)
- [Trends that creep past the spares](creeping-trends.md)
- [One loop for private jobs](private-loop.md)
- [Why the private loop was held back](holding-the-loop-back.md)
- [The start of a private job, and what a night inherits](starting-a-private-job.md)
- [Forecasting a cold job's cost](forecasting-the-cost.md)
- [Reliability from the measured miss](reliability-from-the-miss.md)
- [What a cut has gained since its parent's](changes-since-the-parent.md)
- [Judging private jobs by their promises](judging-private-jobs.md)
- [Judging the private loop from outside](private-sweep.md)

<details><summary>Bugs</summary>

- [Private versions stated less than they knew](bug-figures-that-decided-nothing.md)
- [False ratings, variances and shares under `private`](bug-false-private-figures.md)
- [A few heavy listeners raise the reported cost far above the true one](bug-heavy-listeners-overpriced.md)
- [A private IDF job's result followed how files were packed](bug-idf-followed-packing.md)
- [A private night gave rare items too low an IDF](bug-idf-of-nights.md)
- [Items that had left the rows stayed in warm private versions](bug-items-that-left.md)
- [A trend shows late or never where noise drowns most items](bug-late-trends.md)
- [What outsized rows hide was priced too low](bug-lone-row-under-a-component.md)
- [Noisy jobs understated what near ties cost](bug-misjudged-near-ties.md)
- [The first private night spoilt a wide model](bug-nights-that-changed-loops.md)
- [A noisy trace clipped privacy's cost, and the mean was noise](bug-noisy-trace.md)
- [`variance_error` and `mean_noise` left out what bounding takes](bug-outsized-rows-figures.md)
- [`mean_noise` left out rows that were too few for a histogram](bug-rows-over-the-cap.md)
- [Jobs in which noise drowns nearly every item](bug-drowned-items.md)
- [Overrated items under `private`](bug-overrated-items.md)
- [A night on a wide catalogue overstated its cost](bug-price-of-wide-nights.md)
- [High ratings for lines of wrong components](bug-ratings-of-wrong-components.md)
- [A private night neither priced nor found a trend whose signs cancel](bug-trend-whose-signs-cancel.md)
- [A night's `total_variance` was a thousand times off](bug-uncentred-nights.md)
- [Privacy's cost was understated](bug-understated-cost.md)
- [Errors that were rated as signal](bug-errors-rated-as-signal.md)
- [The byte estimate gave away an exact figure of a private site's rows](bug-byte-estimate-read-the-rows.md)
- [A short window refunded days that a longer one still read](bug-short-window-refunded-days.md)
- [Crawlers got one user's row published as a component](bug-crawlers-published-a-row.md)
- [Private figures that were not those of tonight's rows](bug-figures-of-earlier-rows.md)
- [Rows that the solver scaled down were not priced](bug-hidden-rows-were-not-priced.md)
- [A night stated an epsilon in the millions](bug-night-s-epsilon-in-millions.md)
- [Nights published items that no row had](bug-nights-published-unused-items.md)
- [A plan spent more than a twentieth of the budget](bug-plan-overspent.md)
- [Nights missed steady tastes that outlasted the leaders](bug-steady-tastes-were-not-priced.md)
- [Checking a private result for what its solver cannot see](checking-the-result.md)
- [Heavy users got private nights refused](bug-heavy-users-stopped-the-nights.md)
- [`mean_noise` allowed for rows that were not there](bug-mean-noise-was-vague.md)
- [A hopeless job published noise as its variances](bug-noise-was-published-as-variances.md)
- [One far row went unpriced, and nights forgot several](bug-one-far-row-went-unpriced.md)
- [Nights beside a column of years could miss a whole component](bug-nights-beside-years.md)
- [Nights kept a row bound, a centre and a lookout that no longer fitted](bug-nights-kept-a-stale-scale.md)
- [Nights priced trends that were not there](bug-trends-that-were-not-there.md)
- [Dear jobs published variances that were under their own noise](bug-variances-under-their-noise.md)
- [Good nights were refused once their spare exposure was gone](bug-nights-without-spare-exposure.md)
- [An attempt on three low costs](three-low-costs.md)
- [A fresh search in every private job](fresh-search.md)
- [Should an erased row fade from the loadings as fast as from the means?](fading-loadings.md)

</details>

## Loads

- [A load is declared, and commits at once](declared-loads.md)
- [A loader that declares, and infers nothing](declared-loader.md)
- [Sort a load on the loader's disk before sending any of it](loading.md)
- [What a load costs the nodes](cost-of-a-load.md)
- [Five million named items](many-names.md)
- [Know a load by its lines, and keep what cannot be loaded yet](reruns.md)
- [Old rules run only until one entry](upgrading-the-rows-table.md)
- [The check of declared loads](check-of-declared-loads.md)
- [Four mishaps of a nightly export, and one declared rule for each](declared-nights.md)
- [Count each line once, and drop no user on a guess](judging-loads.md)
- [Which names become items](new-items.md)

<details><summary>Bugs</summary>

- [A correction dropped a program's batches](bug-a-program-s-batches.md)
- [`add` missed an earlier load that was far larger, or far smaller](bug-added-among-many.md)
- [`add` counted lines again that an earlier release had added](bug-additions-of-earlier-releases.md)
- [One busy user stopped a load half way](bug-busy-user.md)
- [Corrections and overlapping loads destroyed acknowledged rows](bug-corrections-undo-other-loads.md)
- [A forgotten receipt was taken for none](bug-forgotten-receipts.md)
- [`--full` after the same correction without it kept rows that the load lacks](bug-full-after-a-correction.md)
- [`add` counted old lines again, or could not be finished](bug-grown-input.md)
- [One load stopped a half-upgraded site](bug-half-upgraded-site.md)
- [The newest load could not be corrected after 12 hours](bug-late-correction.md)
- [Four open bugs of loads and erasures that are run again](bug-open-repeats.md)
- [nightly.sh sealed half of a night](bug-quiet-night-sealed-half-a-load.md)
- [A harmless rerun made a later deletion a loss](bug-repeat-untold.md)
- [Following the site's advice undid later loads](bug-repeats-that-undid-loads.md)
- [A load that another had overlapped did nothing when it was run again](bug-rerun-after-an-overlap.md)
- [A sealed job took half of a load](bug-seal-of-half-a-load.md)
- [Segments without a common user add up against a smaller dataset](bug-segments-add-up-against-a-smaller-dataset.md)
- [A run that was held up put its withdrawn export back](bug-stale-run-corrected-a-newer-one.md)
- [A read after a receipt could miss that write](bug-stale-read-after-a-receipt.md)
- [A late night replaced a later one, unless its date had dashes](bug-late-night-of-another-spelling.md)
- [`nightly` sealed nights that it had not seen, and not those in a store](bug-night-sealed-unseen.md)
- [A correction could drop or overwrite another load](bug-correction-dropped-another-load.md)
- [Half of a history could count, for a while or for good](bug-half-a-history.md)
- [A label could count before all its loads had committed](bug-label-counted-early.md)
- [A pair and its reverse often had the same fingerprint](bug-reversed-pair-had-the-same-fingerprint.md)
- [A second matrix silently replaced the first one's rows](bug-second-matrix-replaced-the-first.md)
- [A history is one load](whole-histories.md)
- [A lost file could not be repaired if a corrected load had gone into it](bug-corrected-load-stopped-a-repair.md)
- [A batch's date stood for all keys, or for none](bug-a-batch-s-date-stood-for-all-keys.md)
- [The late export of a night that adds replaced rows](bug-empty-night-forgot-its-op.md)
- [An interrupted `ingest --op erase` had erased some of its users](bug-erasure-of-a-file-was-not-whole.md)
- [A full day was corrected without `--full`](bug-full-day-corrected-without-full.md)
- [Correcting the history `views` dropped separate loads named `views@DAY`](bug-history-took-separate-loads-for-its-days.md)
- [A history went by the loader's day, and not the site's](bug-history-went-by-the-loader-s-day.md)
- [A lost file with only corrected lines could not be repaired](bug-lost-file-of-corrected-lines.md)
- [A large matrix replaced a table's numbered users](bug-matrix-keys-were-sampled.md)
- [A late night named `jan-5`, by a range or by the hour replaced a later one](bug-nights-in-the-order-of-their-names.md)
- [A replayed full load dropped rows of the backup](bug-replayed-full-load-dropped-rows.md)
- [A retried stream without an id loaded no rows](bug-retried-stream-loaded-nothing.md)
- [A correction back to the saved lines lost to an older run](bug-reverted-correction-lost.md)
- [A night could not be corrected once the next had shared its day](bug-shared-days-could-not-be-corrected.md)
- [The same fractions in another order were another batch](bug-sums-depended-on-their-order.md)
- [A correction of a load from before 0.8.0 was taken for a rerun](bug-swapped-correction-of-an-old-load.md)
- [Checking a load's keys against rows that keep coming](guarded-rows.md)
- [Two mistakes that no site can recognise](what-no-load-can-tell.md)
- [A late night passed for the next cycle's, and a morning for a late night](bug-late-night-passed-for-the-next-cycle.md)
- [A late night of another series replaced newer rows, or counted twice](bug-late-night-of-another-series.md)
- [A late Monday replaced the end of its own week](bug-late-monday-of-the-same-week.md)
- [Nights among additions were refused in order, and taken when late](bug-nights-among-additions.md)
- [Three faults of nights without files](bug-three-faults-of-empty-nights.md)
- [A renewed job lacked a correction that came as it made its cut](bug-correction-between-seal-and-cut.md)
- [A replayed full load dropped the loads that had overlapped it](bug-replay-forgot-what-overlapped.md)
- [A replay took another run of the same lines for its original](bug-replay-took-another-run.md)
- [A correction at a recovering site was undone by an older one](bug-correction-during-a-recovery.md)
- [Correcting the id of `rows erase` saved the rows that it meant to erase](bug-correction-of-an-erasure-by-keys.md)
- [A history with an emptied day could not change its op](bug-correction-with-another-op.md)
- [An earlier release's sums of fractions could not be compared](bug-old-sums-in-another-order.md)
- [One file could be added twice to a day](bug-one-file-added-twice-to-a-day.md)
- [A correction that was refused at its commit held its label](bug-refused-correction-held-its-label.md)
- [A correction that had been taken was refused in its replay](bug-replayed-correction-came-too-late.md)
- [A retried stream in a nested list loaded only its rest](bug-stream-in-a-nested-list.md)
- [The lines of a `replace` were added again](bug-lines-of-a-replace-added-again.md)
- [An addition that compaction had summed was added again](bug-summed-addition-added-again.md)
- [A correction skipped the order of exports, and left its date behind](bug-correction-skipped-the-order.md)
- [Correcting a night's keys let one user's names out](bug-corrected-keys-let-names-out.md)
- [A killed empty night could never be sealed](bug-killed-empty-night.md)
- [A full load that lacked a part dropped its users](bug-lost-part-dropped-users.md)
- [A resumed full load counted users that it kept](bug-resumed-load-s-count.md)
- [`job plan` failed on a dataset without items](bug-plan-without-items.md)

</details>

## Input files

- [Exports that are not the table](exports.md)
- [A Delta table is what its commits say](delta-logs.md)

<details><summary>Bugs</summary>

- [A failed partition, and six more inputs, were taken without a word](bug-doubtful-input.md)
- [Parts of an input were misread, and a night waited for nothing](bug-doubtful-parts.md)
- [A folder that was swapped while it was listed loaded in part](bug-folder-swapped-while-listed.md)
- [A header with digits was read as data](bug-header-with-digits.md)
- [DuckDB's unfinished file was loaded, and parts in a locale's order](bug-names-of-parts.md)
- [Part of an export loaded as all of it](bug-part-of-an-export.md)
- [More input that loaded as other rows](bug-quiet-misreads.md)
- [Files that were misread with exit 0](bug-silent-misreads.md)
- [Sound files were refused, and an outage was no reason to retry](bug-sound-files-refused.md)
- [Users and items changed places](bug-swapped-users-and-items.md)
- [A sorted table's file, and three lesser faults](bug-two-readings-left.md)
- [The reader guessed where two readings fitted](bug-guessing-reader.md)
- [A folder of scores had `_SUCCESS` and a quarter of the users](bug-partial-scores-called-whole.md)
- [Sound text files were refused as cut, and cut ones loaded](bug-cut-text-files.md)
- [A label's weight became an entry, and a list of bare words an item](bug-weights-and-bare-lists.md)
- [An erasure without a header took line numbers for users](bug-erasure-without-a-header.md)
- [`score` waited for a node that its site had given up](bug-hung-node-kept-its-requests.md)
- [The nightly scores could keep an erased user](bug-nightly-scores-kept-erased-users.md)
- [Files from spreadsheets and desktops were misread](bug-desktop-files.md)
- [A large k passed the memory budget, and the plan did not know](bug-large-k-memory.md)
- [Ended jobs kept their memory](bug-ended-jobs-kept-their-memory.md)
- [An old client's many picks passed the memory budget](bug-old-clients-picks.md)
- [Two signals for bots failed on unusual versions](bug-signals-of-unusual-versions.md)
- [A later export was refused if the earlier one committed just then](bug-later-matrix-refused-in-a-race.md)
- [An emptied part dropped its users, and an export that was written twice was summed](bug-files-that-may-lack-lines.md)
- [A cut Delta commit, an erasure by order, and wide digits](bug-cut-commits-and-wide-digits.md)
- [A missing part dropped its users, and padded ids escaped an erasure](bug-missing-parts-and-padded-ids.md)
- [Padded items became other items](bug-padded-items.md)
- [The check of padded items ignored an option, and missed twins in one load](bug-padded-items-in-one-load.md)
- [An erasure with a stray character missed its user](bug-stray-characters-in-erasures.md)
- [An export that was still being written ended the retries](bug-unfinished-export-ended-retries.md)
- [A second write of Spark or DuckDB was summed](bug-second-write-of-spark-or-duckdb.md)
- [A cut update of a deletion vector loaded](bug-cut-update-of-a-deletion-vector.md)
- [An unknown item was no `ValueError`](bug-unknown-item-was-no-value-error.md)
- [Frames were refused for an unused column, and for days as categories](bug-mixed-and-categorical-columns.md)
- [Huge scores miss their 1e-4 of a deviation](bug-digits-of-huge-scores.md)
- [Random bots ranked first, but stayed under the bar](bug-random-bots-under-the-bar.md)

</details>

## Erasures

- [An erased key stays out until it is readmitted](erased-until-readmitted.md)
- [A restored site repeats its erasures before it resumes](lost-erasures.md)
- [An erasure costs the same after a million](erasure-cost.md)

<details><summary>Bugs</summary>

- [A copied or compacted file brought an erased user back](bug-copied-files-undid-erasures.md)
- [An erasure's day let erased users back in, or barred newer lines](bug-days-of-erasures.md)
- [Erased rows came back with an old disk or an undated file](bug-erased-rows-return.md)
- [An erasure was "done" while a node that was off had the row](bug-erasure-crowded-out.md)
- [An erasure was "done" while the row was on two disks](bug-erasure-during-full-load.md)
- [Erasures were forgotten, or had the wrong day](bug-erasures-forgotten.md)
- [Old files brought an erased user back](bug-old-files-undid-erasures.md)
- [A load that 0.1.0 had begun brought erased users back](bug-resumed-load-of-0.1.0.md)
- [A job's scratch kept erased rows, and one stalled read stopped jobs and erasures](bug-rows-that-outlast-an-erasure.md)

</details>

## Stored rows and datasets

- [How rows are stored](row-storage.md)
- [Packing rows](row-packing.md)
- [Zones and a third copy](zones.md)
- [Deleting a dataset needs every site](deleting-a-dataset.md)

<details><summary>Bugs</summary>

- [Damage was guessed, and a loss shown as made good too early](bug-damage-guessed.md)
- [A catalogue above the daily byte limit held up every later declaration](bug-declaration-above-the-daily-limit.md)
- [A deletion took rows and models that its owner had not seen](bug-deletion-misses-rows-and-models.md)
- [One column was different items at two sites](bug-forked-catalogue.md)
- [A full site could not erase or expire, and a node that was down counted as a loss](bug-full-disks.md)
- [A job used up the reserve of full disks, and status missed such a site](bug-job-used-up-the-reserve.md)
- [A request that its client had given up deleted a newer dataset](bug-late-requests.md)
- [Loaders and readers mixed up a dataset with an earlier one of its name](bug-names-declared-again.md)
- [Damage in a file that no job read could go unnoticed for weeks](bug-slow-scrub.md)
- [A node whose files were empty counted as made good](bug-torn-files-looked-whole.md)
- [The order of ties followed the CPU](bug-ties-followed-the-cpu.md)

</details>

## Jobs

- [A night without a site](absent-sites.md)
- [Who decides a night](who-decides-a-night.md)
- [Loads and commands while another site is down](a-site-is-down.md)
- [Committing a job across sites](job-commit.md)
- [Messages are the only checkpoint](replay-engine.md)
- [Checkpoints inside a job](checkpoints.md)
- [Slow nodes, hung disks and cuts inside a site](stragglers.md)
- [Moving work and the lead off a slow machine](slow-machines.md)
- [The check of slow nodes, turns and refunds](check-of-slow-nodes.md)
- [The check of large shards and zones](check-of-large-shards.md)

<details><summary>Bugs</summary>

- [A rerun replaced a whole night by one without a site](bug-rerun-replaced-a-whole-night.md)
- [A partial night followed the whole one when an export was just late](bug-late-export-lost-its-night.md)
- [Two cron lines with different deadlines made two versions a night](bug-two-deadlines-two-versions.md)
- [`nightly` gave up after four minutes, with hours to go](bug-nightly-gave-up-early.md)
- [A model with a long name could have no nights](bug-long-model-names.md)
- [The documented nights began at different hours, and named an unfinished day](bug-cron-line-and-time-zones.md)
- [A rollback by one version took every site back by four](bug-rollback-while-catching-up.md)
- [A link that returned for seconds left readers without a version](bug-second-cut-left-no-version.md)
- [A site that returned as the home built on its old version](bug-returning-home-s-old-parent.md)
- [A model that was created again had a job refused for each missed number](bug-numbers-of-a-deleted-model.md)
- [A dataset that both sides of a cut declared stopped all jobs](bug-dataset-declared-on-both-sides.md)
- [A refused job was published after a voter was wiped](bug-refused-job-was-published.md)
- [A returning home had every site refuse the job that waited for it](bug-old-home-refused-a-shared-id.md)
- [`job plan --without HOME` moved the home](bug-plan-moved-the-home.md)
- [A job stalled on a copy from the site that it left out](bug-copy-from-a-left-out-site.md)
- [Jobs without a site waited for a parent that only it had](bug-parent-only-at-the-absent-site.md)
- [No job could run if the next home lacked the model](bug-new-home-lacked-the-model.md)
- [A restarted site ignored a deletion while another was away](bug-deletion-ignored-during-an-outage.md)
- [After 256 refused jobs, an outage stopped all jobs](bug-outage-stopped-all-jobs.md)
- [Jobs that waited for a dead site kept the one without it queued](bug-waiting-jobs-blocked-the-partial-one.md)
- [`--max-row-change` was blind to a site that returned](bug-row-limit-and-a-returning-site.md)
- [The total epsilon fell when a site was left out](bug-total-epsilon-fell.md)
- [After a change of sites, no job could run without a site](bug-change-of-sites-and-an-outage.md)
- [An ended job kept its model from being deleted during an outage](bug-ended-job-held-its-model.md)
- [A restored site kept trying a job that it no longer had](bug-work-for-a-forgotten-job.md)
- [A site that was left out kept a version without its account](bug-copied-version-lacked-its-account.md)
- [`site consent` succeeded beside a `secure` site](bug-consent-beside-a-secure-site.md)
- [Four faults in the first form of the waiting nightly line](bug-first-form-of-the-nightly-line.md)
- [A version had an item without one site's entries, or without its name](bug-items-added-during-a-job.md)
- [Jobs that never ended, or ended otherwise at one site](bug-jobs-that-never-ended.md)
- [A night exited 0, and a later job then brought older rows back](bug-later-job-with-older-rows.md)
- [A night exited 0, and readers lacked its rows](bug-nights-that-readers-never-got.md)
- [`--keep-previous-cut` kept the wrong job's cut](bug-previous-cut.md)
- [`--renew` kept a job that lacked entries whose items were on their way](bug-renewal-and-items-on-their-way.md)
- [A signal could cost `fit` its earlier result, or go unheeded](bug-signals-during-fit.md)
- [A waiting job named the wrong site](bug-wrong-site-named.md)
- [Private nights failed with "internal error (TypeError)"](bug-numpy-in-a-manifest.md)
- [One node's masks did not cancel, and the job summed garbage](bug-masks-that-did-not-cancel.md)
- [Nights were refused after the item behind a component was withdrawn](bug-night-after-a-withdrawn-item.md)
- [A night on rows of a rank under k ran for 60 rounds and was refused](bug-night-on-rows-of-low-rank.md)
- [A model with k = 1,024 never got a second version](bug-second-job-at-the-largest-k.md)
- [Kept tiles failed jobs, and made nodes unready, once a dataset gained an item](bug-tiles-of-another-width.md)
- [A restored site paid again for jobs that no longer counted](bug-restored-site-paid-again.md)
- [A deposed leader's cut stopped a window's expiry for good](bug-cut-of-a-deposed-leader.md)
- [Why a restarted site still waits for every keeper](restart-without-a-keeper.md)
- [Declaring a dataset stopped another one's nights](bug-new-dataset-revived-old-jobs.md)
- [The realistic nights run on real nodes](realistic-nights-on-nodes.md)
- [After a long cut, all waiting jobs ran at once](bug-all-jobs-ran-after-a-cut.md)
- [Two restarts got a running job refused for faulty hardware](bug-restarts-refused-a-running-job.md)
- [An erased user's item joined the catalogue](bug-an-erased-user-s-item.md)
- [Checking every field that crosses a border](every-field-that-crosses.md)
- [What the default privacy limit cannot hide](what-the-default-cannot-hide.md)
- [A stopped node counted as live again](bug-dead-node-came-back-as-live.md)
- [Rows that were loaded again under a later day got their budget back](bug-reloaded-rows-got-their-budget-back.md)
- [A reader could open a deleted model at a node that was cut off](bug-deleted-model-at-a-cut-off-node.md)
- [Pacing a closed stream logged an internal error](bug-pacing-a-closed-stream.md)
- [Routine writes could use up a full site's whole reserve](bug-routine-writes-used-up-the-reserve.md)
- [A node with a slow disk or network was never called slow](bug-slow-disks-and-networks.md)
- [Two jobs around an erasure show the row's number of entries](bug-entries-show-an-erased-row-s-length.md)
- [The total epsilon can pass 1,000 under the default limit](bug-total-epsilon-over-a-thousand.md)
- [A site that lost a job's messages went on under a new policy](bug-policy-lost-with-a-job-s-messages.md)
- [Noise in a site's number of rows passed for a change](bug-noise-passed-for-a-change-of-rows.md)
- [The forecast refused a job whose components had not yet appeared](bug-forecast-of-growing-values.md)

</details>

## The site log and clocks

- [A site log that does not trust its disks](site-log.md)
- [Scrapes and heartbeats at a large site](large-sites.md)
- [Whose clock decides](clocks.md)

<details><summary>Bugs</summary>

- [Old rows passed `max_age_s` after one clock had been ahead](bug-age-of-a-version.md)
- [One node answered from its own old log, clock or settings](bug-answers-from-a-stale-node.md)
- [One node's clock stopped every job, or refused valid clients](bug-certificates-by-one-clock.md)
- [A window's job waited while one node was down and another's clock was days off](bug-day-with-a-node-down.md)
- [A node could never catch up from a large checkpoint](bug-large-checkpoint.md)
- [A leap of all clocks deleted a window, and a leap of one of two sites held up its jobs](bug-leap-of-all-clocks.md)
- [One node's clock dated the audit ledger](bug-ledger-dated-by-one-clock.md)
- [A loader's wrong clock misdated a store's files](bug-loaders-clock.md)
- [One node's clock placed cutoffs, dated erasures and aged history](bug-one-clock-dates-rows.md)
- [One site's clocks ended a job, refused a load and made a cut late](bug-one-sites-clocks.md)
- [A flipped header bit kept a node down, and two hung disks stalled a site](bug-site-log-disks.md)
- [A copy that the disk could not read still counted](bug-unreadable-copies.md)
- [A second disk that hung stalled every job](bug-hung-second-disk.md)
- [A leader that had lost its route stopped all jobs](bug-leader-without-an-uplink.md)
- [A running node did not notice that its site log had left the disk](bug-site-log-removed.md)

</details>

## Sites, backups and restores

- [Backup and restore are commands](backup.md)
- [A site that lost its past](lost-sites.md)
- [Adding and retiring sites](changing-sites.md)
- [Every change leaves a note with the other sites](notes.md)
- [A lost change is settled only on proof](proof-of-a-repeat.md)

<details><summary>Bugs</summary>

- [A restore forgot the loads that old machines had reported](bug-a-restore-forgot-reported-loads.md)
- [An export passed for a load that came after it](bug-an-export-passed-for-a-later-load.md)
- [Notes that fitted no dataset, or no key, were dropped](bug-notes-that-fitted-nothing.md)
- [A repeat with another effect passed](bug-a-repeat-with-another-effect.md)
- [One fast clock excused lost days](bug-a-fast-clock-excused-lost-days.md)
- [A load's late note was no loss](bug-a-late-note-was-no-loss.md)
- [A sound restore could not resume, or froze the nodes](bug-a-sound-restore-could-not-resume.md)
- [A node that was upgraded late kept other tables](bug-a-late-node-diverged.md)
- [Replaced machines and restored owners forked the catalogue](bug-old-machines-were-heard.md)
- [A snapshot from before a wipe undid commands on the privacy ledger](bug-a-snapshot-undid-ledger-commands.md)
- [A restore in place turned the tap back on](bug-a-snapshot-turned-the-tap-on.md)
- [A recovery split a site that others could reach](bug-a-recovery-split-a-site.md)
- [An erasure was "done" while a second disk had the rows](bug-a-second-disk-kept-erased-rows.md)
- [Adding a site deleted or replaced every site's datasets and models](bug-a-site-s-past.md)
- [A backup that was made during a leap of the clocks is dated too late](bug-backup-made-in-a-leap.md)
- [A disk from before a restore took its site over](bug-old-disk-after-restore.md)
- [A loss was dated after the rows that it lost, or listed twice](bug-records-of-losses.md)
- [A retirement undid a commit, let a rollback through, or came after its withdrawal](bug-retired-homes.md)
- [After two restores, status named the later backup's time](bug-status-of-two-restores.md)
- [Restores that nobody noticed, and a consent that came back](bug-unnoticed-restores.md)
- [Deleting a dataset dropped its erasures](bug-a-deletion-dropped-erasures.md)
- [Release 0.6.0 opened the data folders of 0.7.0](bug-an-older-release-opened-the-folder.md)
- [The backup of a site that had gone back hid a better one](bug-a-backup-hid-a-better-one.md)
- [An erasure in a deleted dataset blocked `site resume`](bug-a-deleted-dataset-blocked-the-resumption.md)
- [A site that had noticed its loss took tonight's load](bug-a-noticed-loss-took-loads.md)
- [An added site copied too little, and the wrong latest version](bug-a-replaced-site-left-versions-at-one.md)
- [A repeated readmission undid a newer erasure](bug-a-replay-undid-a-new-erasure.md)
- [A restore to before the site joined forgot its erasures](bug-a-restore-to-before-joining.md)
- [Retiring the only witness of an erasure went unrecorded](bug-a-retired-witness.md)
- [A second restore forgot a later backup's erasures](bug-a-second-restore-forgot-erasures.md)
- [A wiped site only counted its lost erasures](bug-a-wiped-site-only-counted.md)
- [An heir added items before it had the retired owner's](bug-an-heir-forked-the-catalogue.md)
- [`site resume` took "latest" back](bug-resuming-took-latest-back.md)
- [The first of two restored sites never asked again](bug-sites-restored-in-turn.md)
- [One state for "this site has lost its past"](one-state-for-a-loss.md)
- [A backup adopted a truncated file](bug-a-backup-adopted-a-short-file.md)
- [A full store was never pruned](bug-a-full-store.md)
- [An erasure cost the night's backup](bug-an-erasure-cancelled-the-backup.md)
- [Erased rows stayed in unfinished uploads](bug-unfinished-uploads.md)
- [A site opened backups that it had not made](bug-unsigned-backups.md)
- [A wiped site went unnoticed if it met the others while they were empty](bug-empty-sites-vouched-for-each-other.md)
- [Four faults in pruning, making and choosing backups](bug-pruning-and-choosing-backups.md)
- [A retired site could take the last copy of a version along](bug-retiring-takes-versions-along.md)
- [A restored site believed the wrong sites](bug-a-restored-site-s-sources.md)
- [A recovering site guessed whether an erasure was a repeat](bug-repeat-or-new-erasure.md)
- [Two ways in which a restore hid exposure](bug-unwitnessed-exposure.md)
- [A restore shortened a job's exposure, or hid that it had forgotten one](bug-two-refunds-after-a-restore.md)
- [What a restored site had forgotten undid what it did next](bug-the-forgotten-past-returns.md)
- [What no recovery can do](limits-of-recovery.md)
- [A recovering site still guessed, and revived an erased user](bug-a-guess-revived-an-erased-user.md)
- [An old erasure took a user's new rows in the next dataset](bug-an-old-erasure-took-new-rows.md)
- [A repeated erasure said "erased" of a user who was not](bug-a-repeat-said-erased.md)
- [A site that had gone back hid its first backup](bug-the-first-backup-was-hidden.md)
- [A deletion outdated what a restored site had listed or taken](bug-a-deletion-outdated-the-restore.md)
- [A witness's second answer put erasures in the wrong order](bug-a-second-answer-reordered-erasures.md)
- [A restore forgot an erasure of the site's last second](bug-an-erasure-in-the-last-second.md)
- [Replaced machines came back, and stopped every job](bug-old-machines-came-back.md)
- [Replaced machines acknowledged a load before they had asked anybody](bug-old-machines-took-a-load.md)
- [Replaced machines acknowledged a load when their leader died](bug-old-machines-lost-their-leader.md)
- [Replaced machines believe a site that has missed the restore](bug-old-machines-asked-the-wrong-site.md)
- [Replaced machines acknowledged changes while the new ones were down](bug-old-machines-while-the-new-were-down.md)
- [Idle replaced machines never learnt of their fate](bug-idle-old-machines.md)
- [A paused node's restore froze a site that had resumed](bug-a-stale-restore-froze-the-site.md)
- [The cut ids of 0.9.0 brought erased users back after an upgrade](bug-cut-ids-after-an-upgrade.md)
- [A restore still shortened a job's exposure, or called a total complete](bug-exposure-by-the-witness-s-books.md)
- [A site that was behind took a restored site's "latest" back](bug-a-lagging-site-took-latest-back.md)
- [Two long ids that began alike hid a lost erasure](bug-long-ids-hid-an-erasure.md)
- [An erasure from all datasets missed one that a restore had lost](bug-erasure-from-all-missed-a-dataset.md)
- [One backup by clocks that were behind had all earlier ones pruned](bug-slow-clocks-pruned-backups.md)
- [The repeat of a deleted dataset's erasure looked like a new one](bug-repeated-erasure-looked-new.md)
- [A paused leader pruned files of its successor's backup](bug-a-paused-leader-pruned-a-finished-backup.md)
- [A backup folder that hung stopped the site](bug-a-hung-store-stopped-the-site.md)
- [A bad sector in the store blocked backups and restores](bug-a-bad-sector-in-the-store.md)
- [A store's refusals passed for outages, or failed a finished restore](bug-a-store-s-refusals.md)
- [The audit ledger hid the gap that a restore leaves](bug-the-audit-ledger-hid-its-gap.md)
- [A wiped home answered a renewal before it knew of its loss](bug-a-wiped-home-renewed.md)
- [A restored site asked for an erasure that it had](bug-a-held-erasure-stayed-listed.md)

</details>

## Links and security

- [One gateway, pulled messages, and a meter that pays first](border.md)
- [Moving arrays between a site's nodes](transport.md)
- [Filling a long link from a stock host](filling-links.md)
- [Relay the TCP stream, and let its ends pay](relays.md)
- [Waiting is free, and every byte has a payer](waiting-and-the-cap.md)
- [Who a certificate speaks for](identity.md)
- [Bounding the memory of requests](request-memory.md)
- [A link that flaps is dialled for as long as it delivers](flapping-links.md)

<details><summary>Bugs</summary>

- [A connection could outlive the server that accepted it](bug-connections-outlive-their-server.md)
- [The audit ledger lost copies in a drain, after a failed sync, and to a flipped bit](bug-ledger-copies.md)
- [A job was refused below its byte cap](bug-refused-below-the-cap.md)
- [A job whose id had been used before passed its byte cap](bug-reused-job-id.md)
- [Revoked keys worked after a restart, and were still sent to](bug-revoked-keys.md)
- [Silent connections stayed open, and item names were printed raw](bug-silent-connections-and-raw-names.md)
- [A message that took longer than a connection lasted never arrived](bug-messages-longer-than-a-connection.md)
- [Three small faults of requests](bug-small-requests.md)

</details>

## Versions and readers

- [Serving versions](serving-versions.md)
- [Which version is the latest](latest-version.md)
- [The cost of reading a whole version](whole-version-reads.md)
- [The reader's distribution, and a model away from its site](reader-distribution.md)
- [Released clients and later nodes](released-clients.md)
- [Checking the upgrade to 0.11.0](release-0.11.0.md)
- [Scores that stay comparable](stable-axes.md)
- [An index for `recommend`](recommendation-index.md)

<details><summary>Bugs</summary>

- [An export deleted files that it had not written](bug-export-deleted-files.md)
- [A lost axis went to an unrelated trend, and a falling mean shifted scores](bug-lost-axis.md)
- [Drift missed a newcomer that just tops a flat spectrum](bug-newcomer-in-drift.md)
- [Readers' rows were scored wrongly, or not at all](bug-readers-rows.md)
- [A plain rollback chose a version that had been rolled back before 0.2.0](bug-rollback-to-a-left-version.md)
- [SIGTERM during an export left no model](bug-signal-during-export.md)
- [Aligned scores and drift followed the number of users](bug-units-follow-the-users.md)
- [A running client kept the addresses of removed nodes](bug-clients-kept-old-addresses.md)
- [The model object scored an item that was bought and refunded](bug-readers-summed-inexactly.md)
- [New items made every user an outlier](bug-new-items-made-every-user-an-outlier.md)
- [One negative value stopped every run of `score`](bug-one-refund-stopped-all-scores.md)
- [A copy that the store dropped left scores without a part](bug-a-dropped-copy-left-scores-short.md)
- [`--out s3://...` wrote to a local folder](bug-a-url-became-a-local-folder.md)
- [Named tuples lost items](bug-named-tuples-lost-items.md)
- [Standardised picks were wrong in extreme units](bug-picks-in-extreme-units.md)
- [`fit --evaluate` named a winner though no model was fitted](bug-evaluate-without-a-model.md)
- [A pinned model needed the keepers for its names](bug-pinned-names-needed-the-keepers.md)
- [The reader's package crashed on an erasure](bug-the-reader-s-package-crashed-on-an-erasure.md)
- [Null figures were read as numbers](bug-null-figures-were-read-as-numbers.md)
- [Held-back versions turned good, and "latest" stuck](bug-verdicts-of-versions.md)

</details>

## Scores

- [Weighing by degree](weighing-by-degree.md)
- [Serving without glue](serving-without-glue.md)
- [The rows behind a component](rows-behind-a-component.md)
- [Scoring a site's own rows](scoring.md)
- [An anomaly score for three kinds of bot](anomaly-score.md)
- [A fraud score that ignores length](fraud-score.md)
- [Held-out figures from one version](evaluation.md)
- [A site's own vectors for rare items](rare-items.md)

## The documented limits

- [Real nodes at every documented limit](at-the-limits.md)
- [A private job at k = 1,024 deposed its own leader](bug-large-k-deposed-its-leader.md)
- [Short rows took 2.7 GB under a budget of 1 GiB](bug-short-rows-passed-the-budget.md)
- [A wide private job took 270 bytes a column](bug-wide-private-job-passed-the-budget.md)
- [The cache kept memory that others had come to need](bug-cache-kept-its-old-share.md)
- [A job filled the disks, and kept them](bug-job-filled-the-disks.md)
- [`job why` misjudged a large private job](bug-why-misjudged-a-large-job.md)
- [Stale facts had every later job refused](bug-stale-facts-refused-jobs.md)
- [A wrapped line passed its checksum](bug-wrapped-line-passed-its-checksum.md)
- [Quadratic steps held the event loop](bug-quadratic-steps-held-the-loop.md)
- [Lookups stalled after months of new items](bug-lookups-stalled-after-months.md)
- [A burst over the limit lost every connection](bug-burst-lost-every-connection.md)
- [`fit --evaluate` kept the rows of every trial](bug-evaluate-kept-every-trial.md)

## Operations and testing

- [Checking the promises of 0.11.0](checking-the-promises-of-0.11.0.md)
- [Three mismatches of the recorded check](three-mismatches.md)
- [Running on other people's platforms](platforms.md)
- [What the status page and the report say under faults](status-page.md)
- [One proxy process for all links, and nodes forked from one parent](simulator.md)
- [Checking the promises from outside](fault-campaign.md)
- [Following the manual from install to upgrade](manual-walk.md)
- [A second walk through the manual, with an outage and a restore](a-walk-through-the-manual.md)
- [Independent tests of release 0.12.0](testing-0.12.0.md)
- [Changed tests](changed-tests.md)
- [What the code assumes about its libraries](library-assumptions.md)
- [A review of the documented limits](limits-review.md)
- [Running the tests on 32 cores](running-the-tests.md)
- [A clock for nodes that share an event loop](a-clock-for-tests.md)

<details><summary>Bugs</summary>

- [Tests were eased after they failed](bug-eased-tests.md)
- [The tests of the campaign's checker needed a lucky job](bug-checker-tests-needed-luck.md)
- [Private tests passed or failed with the CPU](bug-tests-followed-the-cpu.md)
- [Nodes that first started together each compiled every kernel](bug-nodes-compiled-the-same-kernels.md)
- [A repeated readmission stated a day that no longer held](bug-a-repeated-readmission-s-day.md)
- [Nodes logged an exception that no task retrieved](bug-an-exception-that-no-task-retrieved.md)
- [A new authority locked running clients out](bug-clients-kept-old-profiles.md)
- [One erasure filled disks that were a third empty](bug-erasure-filled-the-disks.md)
- [One expired node was blamed on the admin's profile](bug-one-expired-node.md)
- [`status` passed a site that could save no rows](bug-status-missed-a-site-without-room-for-copies.md)
- [Deleting a retired site's trust file made every node unready](bug-trust-file-of-a-retired-site.md)
- [A waiting read outlived its revocation](bug-wait-outlived-its-revocation.md)
- [A late batch replaced newer rows](bug-batches-ignored-their-date.md)
- [Evaluation understated recall in three ways](bug-evaluation-subtracted-too-much.md)
- [Empty rows and users of new items were listed as bots](bug-honest-rows-listed-as-bots.md)
- [Printed lists became items, and keys printed as floats erased nobody](bug-lists-and-floats-as-ids.md)
- [A pandas mask erased the users 0 and 1](bug-mask-erased-two-users.md)
- [The model summed the deleted lines of a change feed](bug-reader-summed-a-change-feed.md)
- [A half-copied export opened with another version's rotation](bug-rotation-of-another-version.md)
- [Two hundred clicks were stored as -56](bug-small-integers-wrapped.md)
- [A retried stream committed no rows and sealed the night](bug-spent-stream-sealed-the-night.md)
- [Other rows for a staged batch were acknowledged and dropped](bug-staged-batch-dropped-other-rows.md)
- [A history that was read across midnight was refused](bug-history-across-midnight.md)
- [A late night named `01-05` replaced a later one](bug-nights-without-a-year.md)
- [`--renew` kept a job whose window had moved](bug-renewal-ignored-the-window.md)
- [A rerun did not say that its version was rolled back](bug-rolled-back-job-said-committed.md)
- [A dated correction without its prefix replaced another matrix's rows](bug-dated-correction-without-its-prefix.md)
- [Sites that resumed one after the other were told to try again](bug-sites-resumed-in-turn.md)
- [A classifier can lose over 0.02 of AUC in a private month](bug-auc-falls-in-a-private-month.md)
- [The ceilings get nights refused beside heavy users](bug-ceilings-refuse-heavy-users.md)
- [A report showed negative bytes, and an outage as bandwidth](bug-false-times-and-bytes-in-a-report.md)
- [The status page misled in five places](bug-the-status-page-misled.md)
- [One node's clock falsified the ages in its status and metrics](bug-ages-by-one-clock.md)
- [The nodes' keys in Kubernetes](node-keys-in-kubernetes.md)
- [The row bound can cost ordinary rows over 0.2%](bug-the-row-bound-s-own-cost.md)
- [A revoked node got the wrong advice](bug-a-revoked-node-got-wrong-advice.md)
- [Readers of a scratch file shared one writable copy](bug-shared-scratch-was-writable.md)
- [The campaign waited for a job that it had not submitted again](bug-campaign-ended-on-a-spent-budget.md)
- [The test of streams needed a fast sender](bug-streams-test-on-a-busy-machine.md)
- [What the fixes since 0.7.0 cost an ordinary night](what-the-fixes-cost-a-night.md)
- [Tests of histories failed after midnight](bug-history-tests-at-midnight.md)
- [A refusal for the deadline did not name the late site](bug-a-late-wakeup-hid-the-holdup.md)
- [An erasure with a short deadline was late after a pause](bug-short-erasure-after-a-pause.md)
- [A test wiped a site before its witness was back](bug-wipes-in-quick-succession.md)
- [Six jobs of the fault campaign shared one deadline](bug-six-jobs-shared-one-deadline.md)

</details>

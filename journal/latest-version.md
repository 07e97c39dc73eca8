# Which version is the latest

## Problem

4,000 load-test users became component 1 at every site, and a night lacked one site's export. Status said healthy both times. A rollback moved
"latest" at one site only, and unless that was the home, the next night built on the bad version.

## Measuring drift

The largest principal angle is no use: with no gap at k, the last component is often swapped for another. Two measures of the change in covariance
were tried instead, on 30 ordinary nights of exact PCA. Median and worst:

| rows | largest ratio of variances, less 1 | **largest difference, over the first variance** |
| --- | --- | --- |
| generated, a fifth replaced each night | 0.20, 0.54 | 0.07, 0.15 |
| the same, with a new trend every 8 nights | 0.51, 1.67 | 0.15, 0.34 |
| Gowalla, 3% replaced, with late items | 0.48, 2.41 | 0.11, 0.43 |
| CiteULike-a, the same | 0.77, 1.66 | 0.12, 0.22 |

The ratio is large on ordinary nights. The difference stays under 0.5, while a new first component gives at least 1 less the ratio of the last
variance to the first. A newcomer that only just tops a flat spectrum takes [a sketch](bug-newcomer-in-drift.md) to tell from a swap.

With the solver itself at k = 64, five warm nights with 2% of the rows replaced gave at most 0.14 under `open` and 0.26 under `private`, on both real sets.
Then 6% more users, all with the same 30 items, gave 1.3 to 1.4 on CiteULike-a and 41 to 45 on Gowalla.

Each site measures it from the two manifests, under the limits that the job pinned. So the verdict needs no message, and no step in the commit.

## Spreading a rollback

Asking the model's home would order all choices, but an admin at a site that is cut off could then do nothing for its readers. So any site makes a
**choice**: a version, and the highest one that it knew of. Sites trade choices and keep the weightiest. The latest is the newest version above the choice that is
neither past a limit nor built on a rejected one, or else the chosen one. That does not depend on the order of arrival, and uses no clock.

A site that returns with a commit still to hear may show that version for a moment before it hears of the rollback.

## A rollback at one site

`rollback --here` was only in that site's log, so a restore took it back, and its readers got the bad version again. It is now a choice like any other, which only its own site follows.
The other sites keep it, and hand it back whenever they trade choices. It names the choice for all sites that it overruled, and counts only while that one stands. So it needs no rule of its own for what ends it.

It could have travelled with the marks of the site's log. But those go out at most once a second, and know nothing of models, so a wiped site could not have placed it.

## Versions above the latest

After a loss, a site copies the versions that only one other site keeps. It left out those above the latest, since one would have become the latest if the rollback had not arrived yet.
Catching up now takes three steps: the models, then the choices, then the versions. So every copy is judged by the right choice, and none is left out.

**Tests.** `tests/jobs/test_lost_choices.py`.

## Drift that a private job cannot measure

Drift is measured along the components of both versions. A cold job under the `private` policy
cannot always measure it. It sees a fall in variance only if that ends below its oversampling
directions, the few that it computes beyond k. Nor can it tell whether a new component rose from
nothing or from just below the top k. If the true drift may be over 0.2 higher than the measured
one, `drift` is null, and the limit applies to the upper bound `manifest.solution.most_drift`.

## The rules in full

[The manual](../docs/reading.md#holding-back-and-rolling-back) has the common cases. These rules hold
too.

A later job supersedes an earlier one by committing first or by bringing older rows back. For that
reason, `job wait` of a job with `--seal` or `--cutoff` also waits for any later job that may have
older rows.

If a cold private job cannot measure the drift, the limit applies to its upper bound,
`solution.most_drift`.

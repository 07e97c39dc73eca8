# A lost axis went to an unrelated trend, and a falling mean shifted scores

**Found by** an independent, model-run test of readers.

**How it showed.** A fraud ring was removed and an unrelated group arrived. On the saved axes the newcomers got the ring's scores, a classifier flagged all of them, and `kept_` was 1.
With temperatures whose mean fell from 10 to 3, scores were off by 1.1 standard deviations.

**Cause.** As far as an axis rested on items that had left, it got the nearest rotation. Without overlap that pairs it with whatever is new, and `kept_` was computed from the result.
And "left" meant only that an item's mean had fallen.

**Fix.** An item has left if both its mean and its loadings are down to a quarter. The map is the projection, and a direction is scaled up for its missing share only if enough items
*on the side that lost them* have stayed. Counting both sides would not do: centring sets a group against all others, and those stay, and stand against the newcomers just so.
They are a seventh of the lost direction with seven groups, and a third with three.

On Gowalla at k = 32, without the users of one component's 60 top places, the least kept axis of three trials has a true share of 0.00 to 0.02. Its `kept_` was 0.88 to 0.95, and is now 0.01 to 0.05.

**Test.** `tests/client/test_lost_axes.py`.

**Cost.** An axis whose few heavy items were all merely renamed now fades too, since no item shows where it went, and `kept_` says so. With 30% of Gowalla's places renamed, the median `kept_` is 0.96 and the least 0.38,
where both were 1. With 55% of a generated shop's items replaced, a classifier's AUC is 0.824 for 0.830. With 120% more items it is 0.865 for 0.859, but `kept_` is about 0.4 for 0.85.

## What a test of these fixes found

It was independent and model-run. Items that fade, without leaving, counted as fully there until they were down to a quarter. With 30% of the picks on old items, `kept_` was 0.15 and a classifier found 6% of its group.

An item has now gone by the smaller of the declines of its mean and of its loadings. Only loadings are evidence for scaling up, so stray picks hand no axis over.
The mean's movement counts fully until an item has gone by a quarter, so a small loss of loadings shifts no score. The tests are in `tests/client/test_lost_axes.py`.

One group that alone replaces three quarters of its items at once still loses its axis. It looks like a new group with a few items in common.

The figures for Gowalla and the generated shop were measured before this change.

## Why that last case has no fix

`aligned_to` sees two models and no users. A group that keeps 10 of its 40 items, and an unrelated group that arrives as the first leaves and shares those 10, give the same rows but for their keys, and so the same model.
The first should keep the axis and the second must not, so any rule is wrong for one of them. Moving the threshold only moves the case: `test_nor_do_a_few_items_in_common_hand_an_axis_over` has 8 of 40.
The present rule errs towards a lost axis, which `kept_` shows, and not towards flagging newcomers, which nothing would.

## Renewed axes died out, and drifted

**Found by** an independent, model-run test of readers. Five tastes never changed, and items lost a fifth of their popularity a week. After 12 weekly renewals `kept_` was 0.01, and a classifier was right for 7% of the users.

**Causes.** Each renewal saved the axes a little shorter, since noise hides a part of each loss. The next took shorter axes for items that had not faded, and scaled nothing up.
And the offset counted the fall of the old items' means, but not the arrival of the new ones, week after week.

**Fix.** Fading is measured on an orthonormal basis of the saved axes. A direction whose staying items prove it may be scaled up by a tenth more than its share asks, though never past 1.
If a part of the axes has both left and arrived, an item's mean counts only as far as it has moved beyond its loadings.

Applying that last rule wherever loadings change was tried, and shifted the scores by 0.16 deviations when only the groups' sizes changed. So it needs items that are new, or have doubled.

**Test.** `tests/client/test_renewed_axes.py`.

**Cost.** While items are being replaced, `kept_` hides a loss of up to a sixth at one step. Noise still adds up over renewals: on generated users, the means were off by up to 0.16 deviations after 40.

## Components of noise were scaled up to real axes

**Found by** `test_a_classifier_keeps_its_auc_for_a_month`, which passed in 0.7.0 and failed under `private` from 0.8.0 on.

**Cause.** The alignment had not changed, and the versions were as good: the last held 90 to 91% of the best variance in both. But the rows have 11 real components, and k is 16. The other five are the noise of single items, and each solver draws others. Once 60% of the old items have left, such a component can overlap an old axis as much as its true successor does. Both were scaled up, and then shared the gain of 1. Without those five, the AUC was 0.828 to 0.832 under either solver.

**Fix.** A component is scaled up to an axis in full only if it has half of that axis's variance, after allowing for a change in all variances. Below that, its share falls with the square. The plain projection is unchanged.

| versions, each of another seed | AUC at first | after a month, before | now |
| --- | --- | --- | --- |
| of 0.7.0's solver | 0.839 | 0.825, 0.826 | 0.826, 0.827 |
| of the present one | 0.839 | 0.814, 0.808 | 0.828, 0.826 |

Capping the aligned scores' variances gained nothing. A rotation that weights the axes by their variances gave 0.828 to 0.836, but would hand lost axes over again.

**Test.** That one, with its original limit of 0.02.

**Cost.** A taste that loses most of its items and most of its variance at once gets smaller scores, which `kept_` shows.

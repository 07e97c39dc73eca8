# Deleting a dataset needs every site

## The problem

`dataset delete` did not wait for a site that was away. That site went on taking rows and models, and later had to work out which of them the deletion had meant.
[Each fix](bug-deletion-misses-rows-and-models.md) added a guess: the age of its last batch by two steady clocks, a log entry for each repeated load, a wait after each start, a claim for each new model.
They took 253 lines, and two faults stayed open. A model whose creation had exited with 75 lost its dataset. And a site that had missed a deletion recorded a loss although it had taken no rows.

## Options

| option | result |
| --- | --- |
| Go on dating each site's rows. | No rule can tell a loader that meant the old dataset from one that meant the next. |
| Refuse at once while a site is away. | A site can go away during the command, so a second phase is needed anyway. |
| Two phases, and only a rerun of the command ends them. | A forgotten deletion leaves the dataset closed for good, with rows that the admin believes gone. |
| **Two phases, which the owner's leader ends by itself.** | Chosen. |

## The design

The owner logs a *closing*, and shows it in its view. Each other site logs it too, unless it is the home of a model on the dataset; then the owner gives the deletion up. A closed dataset takes no rows and no model.
When all have agreed, the owner logs the decision and drops its rows, and its view shows the tombstone in place of the closing. The others then drop theirs.

- **Reopening needs no message of its own.** A site reopens when the owner's view no longer shows the closing. So a withdrawal reaches a site that was away, and a late request closes nothing, since the view must show it first.
- **A closing has an id.** Otherwise a site that had agreed to a withdrawn deletion could answer for the next, and only then hear of the withdrawal.
- **A restored owner gives its deletions up,** since it may have lost a withdrawal. It decides nothing until every site has checked its past.
- **A rerun succeeds** after the leader has finished, so that a scheduler which retries on 75 ends well.
- **Tombstones stay** for restored sites. One that drops rows without a closing of its own records a loss. That needs no clock.

Creating a model no longer needs the dataset's owner, and a repeated load logs nothing.

A first version took a decided closing to be unfinished until its tombstone existed. A site that joins a federation forgets its own tombstones, so it ran its old deletion again, and that
removed the federation's dataset of the same name, if neither had an id. The tests of added sites caught it. A closing now acts only while its site owns that very dataset, and a site that joins forgets its closings too.

## The cost

No site can free its disks by deleting a dataset while another is away. Erasures and windows still can, and retiring the absent site ends the wait.
A closed dataset answers erasures with 75 too, since the site cannot know whether the caller already means the next dataset of that name.

A site that is upgraded after it missed a deletion by an earlier release records a loss for any rows that it had. Those releases asked for no agreement, and the guess that could excuse it is gone.

**Tests.** `tests/jobs/test_closings.py`.

## The rules in full

No site deletes a dataset's rows until every site has agreed. Run the command at the dataset's
*owner*, which is the site that declared it:

    farspan dataset delete plays --yes         # exits with 75 while a site is unreachable
    farspan dataset delete plays --withdraw    # reopens it, unless all have agreed

The command first closes the dataset at each site, which then takes no rows or models for it.
Erasures still work, and their keys stay out of any later dataset of the same name. An erasure or
readmission that is sent to that dataset again, with its old id and keys, changes nothing.

If a site has a model that uses the dataset, it refuses, and all sites reopen it. While a site
is unreachable, `farspan status` at the owner names it. The deletion finishes by itself once that
site is back or retired.

A site that has restarted or been restored applies other sites' deletions once it has heard from
most of them. Until then, it takes no rows or quarantines for a deleted dataset. So a site
that is restored to before a deletion drops those rows again.

Loads that began before the deletion fail, even if the name is used again, and so do old versions'
lookups of item names.

If two sites create the same name, the earlier one stands. `create` and `extend` wait up to 60 s for
the other sites. In Python, `client.jobs.wait_dataset_declared(name)` waits.

# Adding and retiring sites

## The problem

In 0.1.0 the sites were whatever the configuration file listed. A site that was gone for good stopped every
job. Taking it out of the file dropped its rows with no record, left its open jobs open, and stranded its
models and datasets, since only their home could number jobs or add columns.

## Who decides

These were weighed on paper. Only the last was built.

| option | why not, or why |
| --- | --- |
| The files decide, and jobs check that they agree | There is no record of who agreed, and no heir. A rolling restart changes the members node by node. |
| Numbered changes, with one binding consent for each number | Two admins who consent to different changes block each other for good. |
| A deciding site | It may be the one that is gone. |
| **Consents that all sites merge** | Each site logs its own, and trades its view with the others. Whoever sees them all makes the change, and the rest take its word. |

The last needs changes to commute, so a retired name is never used again. Its price: a withdrawal needs
every site to hear it, and two halves that retire each other become two federations, each on the record.
`tests/jobs/test_membership.py` runs three changes at once with late views.

A new site needs nothing of its own: it is a site with an empty log, and catches up as a
[wiped one](lost-sites.md) does, without the loss.

## The first members

Logging the file's sites at the first start would make a mistyped first file permanent, and a wiped site's
file may list a candidate or a retired site. So the list is provisional until every site names the same one,
or one site shows a settled one. The fault campaign found the gap in this: a file that gained a site before
the first sites had met made it a founder, with no consent, and a job could run before the list was settled.
Now no job computes until it is.

## Jobs in flight

A change refuses them. Letting them finish with the old sites would need two lists of members in every
check, to save one resubmission. A job whose home is retired [ends once the remaining sites have said](bug-retired-homes.md)
whether any of them has its commit.

## Deleted models

A deletion is one number: the first version that a later model of that name may have. It only grows, so it
travels in the same view, reaches a site that was away or wiped, and keeps version numbers unique.

## The rules in full

`site add` or `site retire` with `--withdraw` takes a consent back. It exits with 75 while a site that could
still count the consent is unreachable, so repeat it when that site is back.

The remaining sites copy the versions that would otherwise be left at fewer than two, and
`site retire` exits with 75 until its own site has done so. If the leaving sites are unreachable, it
waits only for the versions that no remaining site has. Pass `--accept-loss` to do without those.
The heir adds no items until every remaining site has told it which ones it has.

Datasets and models that a new site created before it joined are not shared, and jobs that need
their names are refused. Delete them there, which affects only that site. To keep such a dataset's
rows, run the same `dataset create` there again instead.

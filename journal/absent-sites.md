# A night without a site

## The problem

While one of six sites was down, nobody got a new version, and the only way out was to retire that
site for good. While a model's home was down, no job could even be submitted. A week's outage in one
country meant a week-old model in all six.

Until now the sites needed no consensus, because every job needed every site. A job of a majority
changes that. Two majorities can be at work at once, each can believe in another home, and each can
choose the same version number.

## The protocol

The commit stays as it was: all of a job's sites promise, the home decides, and a version is shown
once a second site has the decision. A promise was already durable, so it becomes the vote.

A model has a **term**, which is 0 until its home moves. Site number i of the sorted members may only
choose terms that are i modulo 12, so a term has one home without any tie-break. Each site applies
four rules by itself, in its own log (`jobs/votes.py`):

1. A model's term only rises.
2. It promises no job of an earlier term. It refuses the ones that it has not yet promised.
3. It promises no number twice, and to a new home only numbers above all that it promised to others.
4. Once it knows of a later term, it takes an earlier home's commit only if a second site has it.
   Until then it is *fenced*.

A job without sites starts with a poll of the remaining ones, which return their objections, terms and
highest numbers. If the home is absent, the first remaining site then logs the next term, and polls
again. That second poll is the vote. The polls make refusals early and collisions rare, and give a
restored voter's numbers back. The rules alone keep versions apart.

### Invariants

| invariant | why it holds |
| --- | --- |
| A version lacks only the sites that it names, and has a majority. | The commit needs a promise from every site of the job. Each checks the majority, and its own consent. |
| A term has one home. | Only one site can choose it. |
| A number has one version. | Two jobs that can commit share a site, which promised both. Rule 3. |
| A later home's versions have higher numbers. | The shared site promised the earlier home's job first, by rule 2. Then rule 3. |
| No job is both published and refused. | A site refuses a promised job only on the home's word, or once all the others are fenced. |
| A home that every other site has deposed publishes nothing. | It needs a second site. Rule 4. It then revokes its own decision. |

Only a job without a site leaves a record of its vote. Every later home took part in any other job,
and so knows its number. Logs of earlier releases therefore replay to the same state.

## Options

All but the last were weighed on paper.

| option | why not, or why |
| --- | --- |
| A Raft group of the sites, with a log for each model | Every ordinary night would pay a round trip for it. It would also need its own handling of wiped members and of changes of sites, which the jobs already have. |
| Numbers that cannot collide, such as a range for each home | Readers compare numbers. A deposed home with the higher range would take "latest" back. |
| Gossiped consents, as for retiring a site | A withdrawal would have to reach every site. A consent that only its own site checks needs no message, and ends at once. |
| A commit that needs a majority, as in Paxos Commit | It closes the case of an old home with one ally, below. But from four sites on, every site would wait for a second message from the home, which is one more round trip each night. |
| **The promise as the vote** | An ordinary night sends nothing more. |

## The hard cases

**An old home commits with one other site.** Of five sites, a and b are cut off after all five have
promised version 7. The other three move the home, and make version 8. Site a can still commit 7,
since b has not heard of the move. That is harmless: every site computed 7, nobody else can have its
number, and it cannot displace 8. What would be harmful is for the three to refuse it, so they leave
it open. The simulation breaks "published and refused" as soon as they give up on a majority's word.

**The home vanishes during a commit, and is the only absent site.** The others ask each other. If one
has the commit, all take it. Otherwise all are fenced, so nobody can be the second site, and they
refuse the job. A home that was only paused then logs its commit, finds every site fenced, and revokes
it. No client has seen it, because a job counts as committed only once its version is readable.

**Two majorities overlap.** The shared site follows the higher term, and the other job is refused
with advice to submit again. Both sides pick the first remaining site, so two schedulers that miss the
same sites do not compete.

**One link is cut.** The border relays around it, so no site is absent. If an admin leaves out a site
that is up, that site is told of each version as it appears.

**A voter is wiped or restored.** It forgets its consents, and refuses every job until it has caught
up with all sites. Its word on a commit does not count, as it may have lost one. A restore that neither
the site nor any present witness can see defeats any majority: the simulation, which has no witnesses,
gives two versions under one number in 13 of 60 seeds. Quorums that share two sites would tolerate it,
but three sites could then spare none.

**Admins act on both sides.** Rollbacks and promotions already merged in any order. Limits go by term
first, so the old home's change is lost. A deletion wins, because its admin was told that the versions
are gone. Erasures never leave their site's rows, and the absent site's rows are in no new version.

**The dataset's owner is absent.** It may have left when only some sites had its last items, and the
job would wait for the rest for ever. The sites of such a job copy the items from each other.

**A site is `secure`.** Exact totals with and without a site give its sums away, also when the secure
site is the absent one, which cannot object. So each site's policy is in the view that sites trade at
every start. The last version's policy would not do: a job without the site may come first.

## The site that returns

A site cannot know that it is behind until another tells it. Sites already trade marks of their logs
at each start, and a reader's request for "latest" already waits for one such answer. Now a site
briefs the asker before it answers, and the reader waits for (sites - 1) / 2 answers, since one of so
many has taken part in any job. The briefing follows from the kept manifests, so it has no state of
its own, and a federation that never omits a site sends none.

Catching up is the procedure for a restored site, with one difference. That one needs every site, and
this one needs any site that has the version. Otherwise a second outage would block the first's end.

The returning site may copy a promoted version and its child at the same time. A test on a busy
machine published the child while the parent was held but not yet marked as promoted, so the child
counted as built on a held-back version, and the site kept its old one. A verdict now goes by the
admin's choice itself.

## What the simulation found

`tests/jobs/simulation.py` runs the real table and the real decisions at three to six sites, with
lost and late messages, partitions, one-way cuts, crashes, restores and deletions. Switching off any
rule, the majority, or the ownership of terms breaks an invariant, and a test shows each.

- Being fenced was first worked out from the model's term. A voter that then deleted the model was no
  longer fenced, and took the old home's commit: 2 of 2,100 seeds. It is now a mark on the job.
- A wrong guess: we expected the simulation to fail without rule 3, and it passed 400 seeds. The polls
  hid the need for it. Half of the simulated homes now skip them.
- Two homes can each delete the model and create another of the same name. That is the dispute which
  two sites could always have, and `model list` shows it.

Writing the invariants down found one more. A vote first kept only its highest number, so a new home's
job 9 erased the memory of an old home's 8, and its job 7 then passed. The vote now keeps both.

## On real nodes

`python -m tests.campaign.absent --prompt` cuts, kills and pauses sites and homes, also during commits
and moves. Every read and every version of these runs passed its checks:

| further options | submissions | versions | without a site | reads |
| --- | --- | --- | --- | --- |
| `--sites 5 --episodes 10 --seed 1 --policy private` | 34 | 25 | 13 | 3,200 |
| `--sites 5 --episodes 15 --seed 2` | 53 | 41 | 22 | 2,838 |
| `--sites 3 --episodes 20 --seed 3 --wan` | 69 | 52 | 29 | 2,605 |

In one trial with three distant sites, a site whose links came back served its old version for 0.2 s,
then answered "not ready", and had the new one after 0.9 s.

In the private run, each site has about 4,000 rows and tastes of its own, and the model accepts any privacy cost.
Every job but the first was warm, whichever sites its parent had. A cold job took 4.3 of the exposure
budget and a warm one 0.015 to 0.057, so starting afresh at each change of sites was never an option.
The price is a higher stated cost, since fewer rows bear the same noise, and the rows have changed more:

| sites | warm versions | stated privacy cost | over 1% |
| --- | --- | --- | --- |
| 5 | 11 | 0.4 to 1.0% | 0 |
| 4 | 11 | 0.5 to 1.2%, and once 6.8% | 4 |
| 3 | 2 | 1.5 and 2.0% | 2 |

So a model that is close to its `--max-privacy-cost` may be refused during an outage.

## Nights

[The home has since taken over](who-decides-a-night.md) what the client decides here.

`nightly` first runs the job of all sites, and only then one without the late ones. One job that drops
sites at its deadline would save a version number. But its sites, masks and votes would change while it
ran, and its definition could no longer be written once.

The second job has a series of its own, `MODEL-NIGHT-partial`. In one series, a second scheduler's job of
all sites would follow the first one's partial job, and the night would be computed twice.

A wiped site refuses a job at once, so no deadline ever passed, and the nights stopped just when a lost
home was rebuilt. `nightly` now waits for such a site until the deadline too.

## What the old home finds

| what the old home did meanwhile | what happens when it returns |
| --- | --- |
| It accepted a job. | The job is refused. Its number may belong to another job's version. |
| It was about to commit a job. | The job is refused, unless another site took the commit before it heard of the move. The version then keeps its own, lower number. |
| An admin changed the model's limits. | The change is dropped. Make it again at the new home. |
| An admin promoted or rolled back a version. | The choice that was made with the newest version in view stands, at every site. |
| An admin deleted the model. | The model is deleted at every site, with the versions made meanwhile. |

If the home vanishes while it is committing, the job stays `committing` until the home returns or
moves. After a move, it ends as soon as one site has the commit, or all the other sites have said
that they lack it. Later jobs do not wait for it.

Only the owner adds items. So a job without it has the items that any
remaining site knows, and entries of newer items count once the owner is back.

The exception is a site that goes back to a snapshot of whole machines and
does not know it. If every site that could tell is
absent, it may vote twice. Declare such a restore with `site restore --in-place`.

## The rules in full

[The manual](../docs/absent-sites.md) has the common cases. These rules hold too.

Submit the job at a site that takes part. The command exits with 75 while a remaining site does not
answer, or the site that would be the home is catching up. Withdrawing a consent refuses a running
job, unless your site has finished its part. A site that is wiped or restored forgets its consents.

When the old home returns, the jobs that it accepted meanwhile are refused, and its changes to the
model's limits are dropped. Its deletion of the model stands at every site. Of two rollbacks or
promotions, the one that was made with the newest version in view stands.

A job that the home was committing stays `committing` until the home returns or moves, and later
jobs do not wait for it. The protocol assumes that every
[restore from snapshots](../docs/backup.md#moving-and-snapshotting-data-folders) is declared.

At a site that returns, "latest" is `NotReady` until it has copied that version, or has failed to. It
may know only the last of a model's jobs that were refused while it was away. A restored site
cannot resume while another is away, so jobs must then do without both. Every command that shows a
version names its absent sites.

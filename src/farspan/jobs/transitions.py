"""What each command does to the jobs table. No I/O and no clock."""

from msgspec.structs import replace

from farspan.errors import Conflict, NotReady, Refused
from farspan.jobs import closing_rules, model_rules, night_rules, old_deletions, votes
from farspan.jobs.api import Account, AgreedChange
from farspan.jobs.commands import (
    Accept,
    Ask,
    CatchUp,
    CheckMark,
    Close,
    CloseDataset,
    Command,
    ConsentToAbsence,
    Create,
    Date,
    Decide,
    DecideDeletion,
    Declare,
    Delete,
    Delivered,
    Disown,
    EnforceRecovery,
    Fetched,
    FixPlan,
    Follow,
    Forfeit,
    GiveConsent,
    Grant,
    HearHome,
    HearMark,
    HearMissed,
    HearNumbers,
    HearView,
    HearWitness,
    HoldChoices,
    KeepBlocks,
    MakeUp,
    Measured,
    NoteClosed,
    NoteListed,
    Obey,
    OfferMark,
    Owe,
    OweChanges,
    Promise,
    Reclaim,
    Recollect,
    RecordAccount,
    Redeliver,
    Reinstate,
    Reopen,
    ReopenDataset,
    Resolve,
    Restored,
    Revise,
    Settle,
    Spare,
    Stall,
    Withdraw,
    WithdrawConsent,
)
from farspan.jobs.old_deletions import Claim, DropDataset, KeepDrop, NoteRepeat
from farspan.jobs.protocol import (
    Definition,
    Outcome,
)
from farspan.jobs.state import Job, Jobs, topic
from farspan.rows.api import Meant
from farspan.sitelog.table import Entry
from farspan.versions.api import Loss

MAX_OPEN = 256  # with ended jobs, which stay open until every site has heard
KEPT_JOBS = 1000  # closed jobs that a site remembers


def apply(state: Jobs, command: Command, entry: Entry) -> None:
    """Apply one command, or raise before changing anything."""
    match command:
        case Declare(model) | Create(model):
            if isinstance(command, Create):
                model_rules.create(state, command)
            else:
                model_rules.declare(state, model)
            state.deliveries.pop(topic("model", model.spec.name), None)
            state.deliveries.pop(topic("dataset", model.spec.dataset), None)
        case Revise(model, spec):
            model_rules.revise(state, model, spec)
        case Delivered(key, site, delivery):
            state.deliveries.setdefault(key, {})[site] = delivery
        case Redeliver(site):
            for key, answers in state.deliveries.items():
                if site in answers and (answers[site].conflict or key.startswith("dataset/")):
                    del answers[site]
        case CloseDataset():
            closing_rules.close(state, command, entry.time_us)
        case NoteClosed():
            closing_rules.note_closed(state, command)
        case ReopenDataset():
            closing_rules.reopen(state, command, entry.time_us)
        case DecideDeletion():
            closing_rules.decide(state, command, entry.time_us)
        case Claim() | DropDataset() | KeepDrop() | NoteRepeat():
            old_deletions.apply(state, command)
        case Obey(deleted_ids, first_versions):
            for name, ids in deleted_ids.items():
                model_rules.forget(state, name, ids)
            for name, first_version in first_versions.items():
                model_rules.forget_before(state, name, first_version)
        case Ask(peers):
            state.ask(peers)
        case Measured(capacities):
            state.capacities.update(capacities)
        case RecordAccount(name, account, capacities) if job := state.open.get(name):
            job.account = job.account or account
            state.capacities.update(capacities)
        case FixPlan(name, plan, passes) if job := state.open.get(name):
            without = job.definition.request.without if passes else ()
            if job.outcome is None and state.may_start(job.definition.home, without):
                job.plan = job.plan or plan
        case Decide(name, outcome) if outcome.committed and (job := state.open.get(name)):
            job.outcome = job.outcome or night_rules.refusal(state, job.definition) or outcome
        case Accept():
            _accept(state, command, entry)
        case Follow():
            _follow(state, command, entry)
        case Reopen():
            _reopen(state, command, entry)
        case OfferMark(peer, site_us):
            state.history.offer(peer, entry.time_us, site_us, state.recovery.in_force)
        case HearMark(peer, told, losses):
            setbacks = state.history.heard_from(peer).setbacks
            state.history.hear(peer, told, losses)
            if setbacks != state.history.heard_from(peer).setbacks:
                _ask_again(state, peer)
        case EnforceRecovery(peers, owed):
            if not state.recovery.in_force:
                state.recovery.in_force, state.recovery.owed = True, owed
                if state.history.open_loss() or state.membership.changes:
                    state.ask(peers)
        case Owe():
            _owe(state, command, entry)
        case OweChanges():
            _owe_changes(state, command, entry)
        case HearWitness(peer, remembers, recovering):
            state.recovery.hear(peer, remembers or not state.history.open_loss(), recovering)
        case CheckMark(site, peer, remembered, peers, backup_us, forgets):
            if state.history.check(site, peer, remembered, entry.time_us):
                _follow_loss(state, peers, backup_us, forgets, entry)
            _refuse_after_loss(state, backup_us)
        case Restored(site, peers, backup_us, forgets):
            if state.history.note_restore(site, backup_us, entry.time_us):
                _follow_loss(state, peers, backup_us, forgets, entry)
                _refuse_after_loss(state, backup_us)
        case Forfeit(site, deleted, refuses, loads, quarantines):
            if quarantines:
                state.recovery.unquarantined[deleted] = list(quarantines)
            if loads:
                state.recovery.dropped[deleted] = list(loads)
            state.history.forfeit(site, deleted, entry.time_us)
            if refuses:
                _refuse_after_loss(state, 0)
        case NoteListed(listed):
            state.recovery.listed = listed if state.history.open_loss() else []
        case Settle(settlement, last_changes_us, unwitnessed, once, askings, dormant, files):
            state.check_caught_up()
            has_more = (command.changes or 0) < len(state.recovery.lost_changes)
            if askings not in (None, state.askings) or (command.changes is not None and has_more):
                raise NotReady("this site has just learnt more of its past; try again")
            state.recovery.settle(dormant, files, ids=command.changes is not None)
            state.recovery.carry(command.carried)
            if unwitnessed and not (once and _is_recorded(state, unwitnessed, last_changes_us)):
                state.history.losses += (replace(unwitnessed, found_us=entry.time_us),)
            state.history.settle(replace(settlement, time_us=entry.time_us), last_changes_us)
        case CatchUp(peer, inventory, askings, site, follows, whole):
            model_rules.catch_up(state, inventory, site, follows)
            for offers in state.offered.values() if whole else ():
                offers.pop(peer, None)
            spares = state.recovery.in_force or state.history.open_loss()
            for each in inventory.models if spares else ():
                if state.shares(name := each.spec.name, each.id) and name in inventory.kept:
                    state.offered.setdefault(name, {})[peer] = inventory.kept[name]
            if askings in (None, state.askings):
                state.unasked = [other for other in state.unasked if other != peer]
                state.inheriting &= bool(state.unasked)
            for job in state.undecided():
                if job.presumed and state.is_homeless(job) and not state.unasked:
                    job.outcome, job.account = job.presumed, Account(0.0, {})
        case Recollect():
            _recollect(state, command)
        case HoldChoices(peer, choices):
            state.held_choices[peer] = choices
        case Fetched(model, version, offered):
            if state.wanted.get(model) == version:
                del state.wanted[model]
            for peer, kept in () if offered else state.offered.get(model, {}).items():
                state.offered[model][peer] = [other for other in kept if other != version]
        case Spare(leaving):
            state.leaving = sorted({*state.leaving, *leaving})
        case GiveConsent() | HearView():
            _change_sites(state, command, entry)
            closing_rules.follow_owners(state)
        case WithdrawConsent(change):
            state.membership.withdraw(change, entry.time_us)
        case Disown(kind, name, peers, wholly):
            if wholly:
                model_rules.disown(state, name)
            state.ask(peers)
            state.deliveries.pop(topic(kind, name), None)
            if kind == "model":
                state.models.pop(name, None)
            if (key := topic(kind, name) if kind == "model" else name) not in state.retaken:
                state.retaken.append(key)
        case Delete(model, passes):
            model_rules.delete(state, model, passes)
        case ConsentToAbsence(without, consent):
            state.absence_consents.pop(without, None)
            state.absence_consents |= {without: consent} if consent else {}
        case HearHome(model, number):
            model_rules.hear_home(state, model, number)
        case HearMissed(peer, missed):
            state.backlog.hear(peer, missed)
        case MakeUp(peer, missed, kept):
            state.backlog.make_up(peer, missed, kept)
        case Stall(name, number):
            state.backlog.stalled[name] = max(number, state.backlog.stalled.get(name, 0))
        case HearNumbers(numbers):
            for name in sorted(numbers.keys() - state.apart):
                state.count(name, numbers[name])
        case Promise(name) if job := state.open.get(name):
            votes.promise(state, job)
        case Close(name):
            if job := state.open.pop(name, None):
                state.closed[name] = job
            if len(state.closed) > KEPT_JOBS:
                del state.closed[next(iter(state.closed))]
        case _ if job := state.open.get(command.job):
            _advance(job, command)


def _ask_again(state: Jobs, peer: str) -> None:
    """A site that was restored may have got back what this one has lost."""
    if state.recovery.in_force and state.history.losses:
        state.ask(sorted({*state.unasked, peer}))


def _owe(state: Jobs, command: Owe, entry: Entry) -> None:
    state.recovery.owe(command.dataset, command.peer, command.lost, command.weaves)
    news = set(command.lost.notes).difference(state.recovery.settled)
    if news:
        _reopen_loss(state, command, min(note.time_us for note in news), entry)


def _owe_changes(state: Jobs, command: OweChanges, entry: Entry) -> None:
    unsettled = set(command.lost).difference(state.recovery.settled_changes)
    done = set(state.recovery.settled_ids)
    news = [each for each in unsettled if each.kind != "deletion" and not each.is_among(done)]
    if command.reopens and news:
        _reopen_loss(state, command, min(change.time_us for change in news), entry)
    if state.history.open_loss():
        state.recovery.owe_changes(command.lost, command.settled)
        state.recovery.settle_ids(command.settled_ids)


def _reopen_loss(state: Jobs, command: Owe | OweChanges, since_us: int, entry: Entry) -> None:
    if not state.history.open_loss():
        witness = command.peer if command.peer in command.peers else command.site
        state.history.reopen(command.site, witness, since_us, entry.time_us)
        state.ask(command.peers)
        _refuse_after_loss(state, 0)


def _follow_loss(
    state: Jobs, peers: list[str], backup_us: int, forgets: bool, entry: Entry
) -> None:
    state.ask(peers)
    state.deliveries.clear()
    state.retaken.clear()
    state.offered.clear()
    state.recovery.witnesses.clear()
    state.absence_consents.clear()  # its admin may have withdrawn them since
    for job in state.open.values():
        job.forgotten = True
    closing_rules.follow_loss(state, entry.time_us)
    for peer, view in state.membership.heard.items() if forgets else ():
        state.membership.heard[peer] = replace(view, consents=())
    for consent in state.membership.consents:
        if consent.time_us <= backup_us:  # its admin may have withdrawn it since
            state.membership.withdraw(consent.change, entry.time_us)


def _refuse_after_loss(state: Jobs, backup_us: int) -> None:
    for job in state.undecided():
        refusal = None if job.promised else state.refusal(job.definition.dataset)
        if job.presumed or job.cutoff_us <= backup_us:
            job.presumed = job.presumed or refusal
        else:
            job.outcome = refusal


def _change_sites(state: Jobs, command: GiveConsent | HearView, entry: Entry) -> None:
    membership, site, configured = state.membership, command.site, command.configured
    made = len(membership.changes)
    if isinstance(command, GiveConsent):
        membership.consent(site, replace(command.consent, time_us=entry.time_us), configured)
    elif command.wary:
        _hear_view(state, command, entry)
    else:
        membership.hear(command.peer, command.view, configured)
        for name, first_version in command.view.first_versions.items():
            model_rules.forget_before(state, name, first_version)
    doubted = command.doubted if isinstance(command, HearView) else ()
    membership.make_agreed_changes(site, configured, doubted, command.patient)
    if new := membership.changes[made:]:
        state.inheriting |= any(agreed.change.heir == site for agreed in new)
        _follow_change(state, site, membership.members(configured), new[-1], command.patient)


def _hear_view(state: Jobs, command: HearView, entry: Entry) -> None:
    membership, peer = state.membership, command.peer
    if command.joining or not membership.heard:
        model_rules.unlearn(state)
    if command.joining:
        model_rules.set_apart(state, command.joining)
    state.wary, state.heard_us[peer] = True, entry.time_us
    old = membership.heard.get(peer, command.view.with_deletions())
    membership.hear(peer, command.view, command.configured)
    # Views overtake each other, and one must not take back a deletion that waits to be obeyed.
    new = membership.heard[peer] = membership.heard[peer].with_deletions(old, command.view)
    for name in new.names_deleted_since(old):
        for key in (topic("dataset", name), topic("model", name)):
            if (answer := state.deliveries.get(key, {}).get(peer)) and answer.conflict:
                del state.deliveries[key][peer]


def _follow_change(
    state: Jobs, site: str, members: list[str], agreed: AgreedChange, patient: bool
) -> None:
    """Move the retired sites' models, and end the jobs that were meant for the old sites."""
    state.ask([other for other in members if other != site and site in members])
    for name, model in state.models.items():
        state.numbers[name] = state.highest_number(name)
        state.models[name] = replace(model, home=state.membership.successor(model.home))
    verb = "added" if agreed.change.action == "add" else "retired"
    reason = f"site {', '.join(agreed.change.sites)} was {verb} during the job; submit a new one"
    for job in state.open.values():
        homeless = not {site, job.definition.home} <= set(members)
        if patient and homeless and state.unasked and job.outcome is None:
            job.presumed = job.presumed or Outcome("refused", reason)  # another may have the commit
        elif homeless or job.definition.home == site or not job.promised:
            job.outcome = job.outcome or Outcome("refused", reason)
        if homeless and job.outcome:
            job.account = job.account or Account(0.0, {})
        job.allowances = {s: n for s, n in job.allowances.items() if s in (site, *members)}


def _is_recorded(state: Jobs, unwitnessed: Loss, last_changes_us: dict[str, int]) -> bool:
    """Whether the last settlement was of such a loss, and of the same rows."""
    history = state.history
    same_kind = any(
        (loss.witness, loss.since_us, loss.dataset) == (unwitnessed.witness, 0, "")
        and loss.settlement
        for loss in history.losses[-1:]
    )
    return same_kind and history.earliest_cutoffs_us == last_changes_us


def _recollect(state: Jobs, command: Recollect) -> None:
    for directive in command.directives:
        definition, outcome = directive.definition, directive.outcome
        job, may_replace = state.find(definition.job), definition.job not in state.open
        if job and not (command.replaces and may_replace and votes.gives_way(job, directive)):
            if command.corrects and job.definition == definition and outcome and outcome.committed:
                job.outcome, job.account = outcome, directive.account
        else:
            state.closed[definition.job] = Job(
                definition=definition,
                submitted_us=definition.submitted_us,
                cutoff_us=definition.submitted_us,
                allowances={},
                plan=directive.plan,
                outcome=directive.outcome,
                account=directive.account,
            )
    oldest_first = sorted(state.closed.values(), key=lambda job: job.submitted_us)
    state.closed = {job.definition.job: job for job in oldest_first[-KEPT_JOBS:]}


def _accept(state: Jobs, command: Accept, entry: Entry) -> None:
    submission = command.submission
    if state.submitted(submission):
        return
    if refusal := state.refusal(state.dataset_of(submission.request.model)):
        raise Refused(refusal.reason)
    without = submission.request.without if command.passes else ()
    state.check_caught_up(without)
    sites = tuple(sorted({*command.allowances, *submission.request.without}))
    if state.membership.sites not in (None, sites):
        raise NotReady("the federation's sites have just changed")
    model = state.model(name := submission.request.model)
    if model.term != command.term:
        raise NotReady(f"the home of model {name} has just moved to site {model.home}")
    if name in state.apart:
        raise Refused(f"site {model.home} runs no such job: {model_rules.apart_words(name)}")
    if cause := night_rules.objection(state, model, submission.request, command.unserved):
        raise Refused(cause)
    if len(state.ahead(model.home, without)) >= command.queue_limit:
        raise NotReady(
            f"site {model.home} already has {command.queue_limit} unfinished jobs, which is its "
            "limit; wait for one, or cancel it"
        )
    if len(state.open) >= MAX_OPEN:
        raise NotReady(
            f"site {model.home} has {MAX_OPEN} jobs whose ending some site has yet to hear, which "
            "is the limit; `farspan status` names the site that is unreachable"
        )
    number = 0  # a forecast makes no version
    if not submission.request.forecast:
        number = state.numbers[model.spec.name] = state.numbers.get(model.spec.name, 0) + 1
    definition = Definition(
        job=submission.job,
        model=model,
        dataset_owner=command.dataset_owner,
        request=submission.request,
        submitter=submission.submitter,
        version=number,
        parent=command.parent,
        submitted_us=command.now_us,
        cap_bytes=command.cap_bytes,
        estimate_bytes=command.estimate_bytes,
        columns=command.columns,
        arithmetic=command.arithmetic,
        windowed=command.windowed,
        meant=command.meant or Meant(""),
        unserved=command.unserved,
    )
    state.open[definition.job] = Job(
        definition=definition,
        submitted_us=command.now_us,
        cutoff_us=entry.time_us,
        allowances=command.allowances,
        accepted=command.accepted,
        plan=command.plan if state.may_start(model.home) else None,
    )


def _follow(state: Jobs, command: Follow, entry: Entry) -> None:
    directive, definition = command.directive, command.directive.definition
    job = state.find(definition.job)
    is_closed = definition.job not in state.open
    if job is None or (command.replaces and is_closed and votes.gives_way(job, directive)):
        if not (outvoted := votes.refusal(state, definition)):
            _check_number_is_free(state, definition)
        model_rules.declare(state, definition.model)
        state.count(definition.model_name, definition.version)
        state.closed.pop(definition.job, None)
        job = state.open[definition.job] = Job(
            definition=definition,
            submitted_us=command.now_us - command.age_us,
            cutoff_us=min(command.cutoff_us or entry.time_us, entry.time_us),
            allowances={},
            accepted=command.accepted,
            outcome=state.refusal(definition.dataset) or outvoted,
            forgotten=bool(command.before_start and state.history.open_loss())
            or _lost_since(state, command.now_us - command.age_us, command.now_us),
            deposed=votes.is_deposed(state, definition),
        )
    elif job.outcome is None and state.is_homeless(job):
        return  # the sites may have told each other that none has a commit
    elif job.definition != definition:
        if votes.is_deposed(state, definition):
            raise Conflict(votes.MOVED.reason)
        raise Conflict(
            f"job id {definition.job} is taken by a job of model {job.definition.model_name}"
            "; submit a new job"
        )
    allowance = job.allowances.get(command.site, 0)
    job.allowances[command.site] = max(allowance, directive.allowance_bytes)
    job.recalls = max(job.recalls, directive.recalls)
    job.as_of_us = job.as_of_us or directive.as_of_us
    job.plan = job.plan or directive.plan
    commits = directive.outcome and directive.outcome.committed
    too_late = commits and job.fenced and not (command.shared or directive.account)
    if not (job.committed or too_late):
        job.outcome = directive.outcome or job.outcome
    job.account = job.account or directive.account


def _lost_since(state: Jobs, since_us: int, now_us: int) -> bool:
    """A settled loss that is dated after now only shows that a clock has been wrong."""
    losses = (x for x in state.history.losses if not x.dataset and x.found_us >= since_us)
    return any(loss.found_us <= now_us or not loss.settlement for loss in losses)


def _check_number_is_free(state: Jobs, definition: Definition) -> None:
    model = definition.model_name
    for job in (state.open | state.closed).values():
        other = job.definition
        same = (other.model_name, other.model.id) == (model, definition.model.id)
        if job.committed and same and other.version == definition.version:
            raise Conflict(
                f"version {other.version} of model {model} came from job {other.job}, which site "
                f"{definition.home} has forgotten; run `farspan status` there"
            )


def _reopen(state: Jobs, command: Reopen, entry: Entry) -> None:
    directive, definition = command.directive, command.directive.definition
    if (job := state.find(definition.job)) and job.definition == definition:
        return
    if definition.job in state.open:
        raise NotReady(f"another job with the id {definition.job} has yet to end")
    state.count(definition.model_name, definition.version)
    state.closed.pop(definition.job, None)
    forgotten = f"the job's home, site {definition.home}, lost its record of it; submit a new job"
    refusal = None if directive.outcome else Outcome("refused", forgotten)
    state.open[definition.job] = Job(
        definition=definition,
        submitted_us=definition.submitted_us,
        cutoff_us=entry.time_us,
        allowances=command.allowances,
        outcome=directive.outcome or (None if command.presumes else refusal),
        presumed=refusal if command.presumes else None,
        forgotten=True,
    )


def _advance(job: Job, command: Command) -> None:
    match command:
        case Grant(_, site, allowance, limit) if allowance > job.allowances[site]:
            if sum(job.allowances.values()) - job.allowances[site] + allowance <= limit:
                job.allowances[site], job.recalled = allowance, False
        case Reclaim(_, recalls) if recalls > job.recalls:
            job.recalls, job.recalled = recalls, True
        case Date(_, as_of_us):
            job.as_of_us = job.as_of_us or as_of_us
        case KeepBlocks(_, other):
            job.copied_job = other
        case Decide(_, outcome) | Resolve(_, outcome):
            job.outcome = job.outcome or outcome
        case Reinstate(_, outcome):
            job.outcome = outcome
        case Withdraw(_, outcome) if not job.promised:
            job.outcome = job.outcome or outcome

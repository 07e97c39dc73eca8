"""The site log's table of models and jobs. Every command can be repeated."""

import contextlib

from msgspec import Struct, field
from msgspec.structs import replace

from farspan.errors import Conflict, NotFound, NotReady, Refused, TooLarge
from farspan.jobs.api import Account, AgreedChange, Consent, Model, Plan, SiteChange, loss_finding
from farspan.jobs.history import History, Remembered, Told
from farspan.jobs.membership import Membership, View
from farspan.jobs.protocol import (
    Capacity,
    Charter,
    Directive,
    Inventory,
    Outcome,
    Submission,
    VersionName,
)
from farspan.sitelog.table import Entry
from farspan.steady import Instant
from farspan.versions.api import Loss, Settlement

MAX_MODELS = 1000
MAX_DELETED = 10_000  # names
MAX_RUNNING = 4  # of one home's jobs; later ones have their cuts, and wait for a plan
MAX_OPEN = 256  # with ended jobs, which stay open until every site has heard
KEPT_JOBS = 1000  # closed jobs that a site remembers


class Job(Struct, kw_only=True):
    """A job at this site."""

    charter: Charter
    submitted_us: int  # on the clock of this site's nodes
    cutoff_us: int  # the same moment on its log's clock, which never goes back
    allowances: dict[str, int]  # this site's; at the home, every site's
    accepted: Instant | None = None  # at the home: the submission, on a steady clock
    plan: Plan | None = None
    sheltered: str | None = None  # the job whose version it copies from another site
    promised: bool = False  # it may have reported that it holds the version
    outcome: Outcome | None = None
    account: Account | None = None

    @property
    def deadline_us(self) -> int:
        return self.charter.deadline_us - self.charter.submitted_us + self.submitted_us

    @property
    def committed(self) -> bool:
        return bool(self.outcome and self.outcome.committed)

    def directive(self, site: str) -> Directive:
        return Directive(
            charter=self.charter,
            allowance_bytes=self.allowances.get(site, 0),
            plan=self.plan,
            outcome=self.outcome,
            account=self.account,
        )


class Delivery(Struct, frozen=True):
    """How much of a declaration another site has, or why it rejects it."""

    size: int  # a dataset's columns; 0 for a model
    conflict: str | None = None
    generation: int = 0  # tells it from that of a deleted dataset or model of the same name


class Jobs(Struct):
    """The table's state."""

    models: dict[str, Model] = field(default_factory=dict)
    numbers: dict[str, int] = field(default_factory=dict)  # each model's highest job number
    deliveries: dict[str, dict[str, Delivery]] = field(default_factory=dict)  # by topic and site
    capacities: dict[str, Capacity] = field(default_factory=dict)  # as sites last reported them
    reported_us: int = 0  # when the last of those came
    open: dict[str, Job] = field(default_factory=dict)
    closed: dict[str, Job] = field(default_factory=dict)  # oldest first
    history: History = field(default_factory=History)
    membership: Membership = field(default_factory=Membership)
    first_versions: dict[str, int] = field(default_factory=dict)  # by a deleted model's name
    unasked: list[str] = field(default_factory=list)  # sites that may know more than this one
    wanted: dict[str, VersionName] = field(default_factory=dict)  # by model, to copy from them

    def model(self, name: str) -> Model:
        if name not in self.models:
            raise NotFound(f"this site knows no model {name}; see `farspan model list`")
        return self.models[name]

    def find(self, job: str) -> Job | None:
        return self.open.get(job) or self.closed.get(job)

    def job(self, job: str) -> Job:
        if found := self.find(job):
            return found
        raise NotFound(f"this site knows no job {job}; see `farspan job list`")

    def undecided(self, home: str | None = None) -> list[Job]:
        """Oldest first."""
        return [
            job
            for job in self.open.values()
            if job.outcome is None and home in (None, job.charter.home)
        ]

    def highest_number(self, model: str) -> int:
        """The highest that this site has seen a job of the model have."""
        charters = [job.charter for job in (self.open | self.closed).values()]
        seen = [charter.version for charter in charters if charter.model.spec.name == model]
        return max([self.numbers.get(model, 0), *seen])

    def refusal(self) -> Outcome | None:
        """The ending of every job, while this site has a loss that is not settled."""
        if loss := self.history.open_loss():
            finding = loss_finding(loss)
            return Outcome("refused", f"{finding.cause}. {finding.advice}")
        return None

    def check_caught_up(self) -> None:
        if self.unasked:
            raise NotReady(
                f"this site has yet to learn the datasets, models and version numbers that site "
                f"{', '.join(self.unasked)} knows; `farspan status` shows its links"
            )

    def may_start(self, home: str) -> bool:
        """Whether a home may give one more job a plan."""
        return sum(job.plan is not None for job in self.undecided(home)) < MAX_RUNNING

    def submitted(self, submission: Submission) -> Job | None:
        """The job that an earlier try of this submission made."""
        job = self.find(submission.job)
        if job and job.charter.request != submission.request:
            raise Conflict(
                f"job id {submission.job} is taken by another request, for model "
                f"{job.charter.request.model}; choose a new id"
            )
        return job


def topic(kind: str, name: str) -> str:
    """The key of a dataset's or model's declaration in `Jobs.deliveries`."""
    return f"{kind}/{name}"


class Declare(Struct, tag=True):
    """Add a model. Its home then sends it, and its dataset, to every site afresh."""

    model: Model


class Delete(Struct, tag=True):
    """At the home: delete a model. Its name may be used again, but not its version numbers."""

    model: Model


class Delivered(Struct, tag=True):
    """Note another site's answer to a declaration."""

    topic: str
    site: str
    delivery: Delivery


class Measured(Struct, tag=True):
    """Remember sites' capacities, to plan from without asking them again."""

    capacities: dict[str, Capacity]


class Accept(Struct, tag=True, kw_only=True):
    """At the home: number a job and open it."""

    submission: Submission
    dataset_owner: str
    parent: int | None
    cap_bytes: int
    estimate_bytes: int
    columns: int
    arithmetic: str
    allowances: dict[str, int]
    plan: Plan | None  # kept only if there is room for the job to start
    queue_limit: int
    now_us: int
    accepted: Instant | None = None


class Follow(Struct, tag=True):
    """Away from the home: take in a directive, joining the job if it is new."""

    site: str
    directive: Directive
    age_us: int
    now_us: int
    cutoff_us: int | None = None  # counts if the job is new; at most the entry's own time


class Reopen(Struct, tag=True):
    """At the home: take back a job that another site has open, in order to end it everywhere."""

    directive: Directive
    allowances: dict[str, int]


class OfferMark(Struct, tag=True):
    """Mark this place in the log for another site, unless a mark is still on offer to it."""

    peer: str


class HearMark(Struct, tag=True):
    """Take in how far another site has got."""

    peer: str
    told: Told
    losses: tuple[Loss, ...]


class CheckMark(Struct, tag=True):
    """Compare this site's past with what another remembers. A loss refuses the open jobs."""

    site: str
    peer: str
    remembered: Remembered
    peers: list[str]


class Settle(Struct, tag=True):
    """Record the admin's word on this site's losses, so that it takes part in jobs again."""

    settlement: Settlement
    last_changes_us: dict[str, int]  # by dataset


class GiveConsent(Struct, tag=True):
    site: str
    configured: list[str]
    consent: Consent


class WithdrawConsent(Struct, tag=True):
    change: SiteChange


class HearView(Struct, tag=True):
    """Take in another site's consents, and the changes and deletions that it knows of."""

    site: str
    configured: list[str]
    peer: str
    view: View


class CatchUp(Struct, tag=True):
    """Take in another site's models and version numbers. Its datasets are here already."""

    peer: str
    inventory: Inventory


class Fetched(Struct, tag=True):
    """This site has the version that it wanted, or a later one."""

    model: str
    version: VersionName


class _OnJob(Struct, tag=True):
    job: str


class Fix(_OnJob):
    """At the home: fix the plan, once."""

    plan: Plan


class Grant(_OnJob):
    """At the home: raise a site's allowance, if all still sum to at most `limit_bytes`."""

    site: str
    allowance_bytes: int
    limit_bytes: int


class Shelter(_OnJob):
    """Keep another job's staged blocks for as long as this one is open."""

    other: str


class Promise(_OnJob):
    """Give up the right to withdraw."""


class Decide(_OnJob):
    """At the home: end the job, once."""

    outcome: Outcome


class Reinstate(_OnJob):
    """At the home: take back the decision to commit, which it lost and another site has."""

    outcome: Outcome


class Withdraw(_OnJob):
    """End the job at this site without its home, which cannot commit it unless it promised."""

    outcome: Outcome


class Tally(_OnJob):
    """At the home: record what the job took, once."""

    account: Account
    capacities: dict[str, Capacity]


class Close(_OnJob):
    """Nothing is left to do for the job."""


Command = (
    Declare
    | Delivered
    | Measured
    | Accept
    | Follow
    | Fix
    | Grant
    | Shelter
    | Promise
    | Decide
    | Withdraw
    | Tally
    | Close
    | Reopen
    | Reinstate
    | OfferMark
    | HearMark
    | CheckMark
    | Settle
    | CatchUp
    | Fetched
    | GiveConsent
    | WithdrawConsent
    | HearView
    | Delete
)


def apply(state: Jobs, command: Command, entry: Entry) -> None:
    """Apply one command, or raise before changing anything."""
    match command:
        case Declare(model):
            _declare(state, model)
            state.deliveries.pop(topic("model", model.spec.name), None)
            state.deliveries.pop(topic("dataset", model.spec.dataset), None)
        case Delivered(key, site, delivery):
            state.deliveries.setdefault(key, {})[site] = delivery
        case Measured(capacities):
            _remember(state, capacities, entry)
        case Tally(name, account, capacities) if job := state.open.get(name):
            job.account = job.account or account
            _remember(state, capacities, entry)
        case Fix(name, plan) if job := state.open.get(name):
            if job.outcome is None and state.may_start(job.charter.home):
                job.plan = job.plan or plan
        case Accept():
            _accept(state, command, entry)
        case Follow():
            _follow(state, command, entry)
        case Reopen():
            _reopen(state, command, entry)
        case OfferMark(peer):
            state.history.offer(peer, entry.time_us)
        case HearMark(peer, told, losses):
            state.history.hear(peer, told, losses)
        case CheckMark(site, peer, remembered, peers):
            if state.history.check(site, peer, remembered, entry.time_us):
                state.unasked = peers
            for job in state.undecided():
                job.outcome = None if job.promised else state.refusal()
        case Settle(settlement, last_changes_us):
            state.check_caught_up()
            state.history.settle(replace(settlement, time_us=entry.time_us), last_changes_us)
        case CatchUp(peer, inventory):
            _catch_up(state, inventory)
            state.unasked = [other for other in state.unasked if other != peer]
        case Fetched(model, version):
            if state.wanted.get(model) == version:
                del state.wanted[model]
        case GiveConsent() | HearView():
            _change_sites(state, command, entry)
        case WithdrawConsent(change):
            state.membership.withdraw(change, entry.time_us)
        case Delete(model):
            _delete(state, model)
        case Close(name):
            if job := state.open.pop(name, None):
                state.closed[name] = job
            if len(state.closed) > KEPT_JOBS:
                del state.closed[next(iter(state.closed))]
        case _ if job := state.open.get(command.job):
            _advance(job, command)


def _remember(state: Jobs, capacities: dict[str, Capacity], entry: Entry) -> None:
    if capacities:
        state.capacities.update(capacities)
        state.reported_us = entry.time_us


def _declare(state: Jobs, model: Model) -> None:
    name, model = model.spec.name, replace(model, home=state.membership.successor(model.home))
    if model.first_version < state.first_versions.get(name, 1):
        raise Conflict(f"model {name} was deleted; create it again")
    if name not in state.models and len(state.models) >= MAX_MODELS:
        raise TooLarge(f"model {name} would pass the limit of {MAX_MODELS} models")
    _forget_before(state, name, model.first_version)
    known = state.models.setdefault(name, model)
    if known != model:
        raise Conflict(
            f"model {name} exists with home {known.home}, dataset {known.spec.dataset}, "
            f"k = {known.spec.k} and {known.spec.weighting}; choose another name"
        )


def _delete(state: Jobs, model: Model) -> None:
    name = model.spec.name
    if state.models.get(name) != model:
        return
    state.check_caught_up()
    for job in state.open.values():
        if job.charter.model.spec.name == name:
            kind, what = (NotReady, "reach every site") if job.outcome else (Conflict, "end")
            raise kind(f"job {job.charter.job} of model {name} has yet to {what}")
    if name not in state.first_versions and len(state.first_versions) >= MAX_DELETED:
        raise TooLarge(f"models of {MAX_DELETED} names have been deleted, which is the limit")
    _forget_before(state, name, max(model.first_version, state.highest_number(name)) + 1)


def _forget_before(state: Jobs, name: str, first_version: int) -> None:
    """Take note that the models of this name with earlier versions are deleted."""
    if first_version > state.first_versions.get(name, 1):
        state.first_versions[name] = first_version
        _count(state, name, first_version - 1)
        state.models.pop(name, None)
        state.wanted.pop(name, None)
        state.deliveries.pop(topic("model", name), None)


def _change_sites(state: Jobs, command: GiveConsent | HearView, entry: Entry) -> None:
    membership, site, configured = state.membership, command.site, command.configured
    made = len(membership.changes)
    if isinstance(command, GiveConsent):
        membership.consent(site, replace(command.consent, time_us=entry.time_us), configured)
    else:
        membership.hear(command.peer, command.view, configured)
        for name, first_version in command.view.first_versions.items():
            _forget_before(state, name, first_version)
    membership.make_agreed_changes(site, configured)
    if new := membership.changes[made:]:
        _follow_change(state, site, membership.members(configured), new[-1])


def _follow_change(state: Jobs, site: str, members: list[str], agreed: AgreedChange) -> None:
    """Move the retired sites' models, and end the jobs that were meant for the old sites."""
    state.unasked = [other for other in members if other != site and site in members]
    for name, model in state.models.items():
        state.numbers[name] = state.highest_number(name)
        state.models[name] = replace(model, home=state.membership.successor(model.home))
    verb = "added" if agreed.change.action == "add" else "retired"
    reason = f"site {', '.join(agreed.change.sites)} was {verb} during the job; submit a new one"
    for job in state.open.values():
        homeless = not {site, job.charter.home} <= set(members)
        if homeless or job.charter.home == site or not job.promised:
            job.outcome = job.outcome or Outcome("refused", reason)
        if homeless:
            job.account = job.account or Account(0.0, {})
        job.allowances = {s: n for s, n in job.allowances.items() if s in (site, *members)}


def _catch_up(state: Jobs, inventory: Inventory) -> None:
    for model in inventory.models:
        name = model.spec.name
        _count(state, name, inventory.numbers.get(name, 0))
        with contextlib.suppress(Conflict, TooLarge):  # the home's next declaration reports this
            _declare(state, model)
            if (latest := inventory.latest.get(name)) and latest.number >= model.first_version:
                state.wanted[name] = max(latest, state.wanted.get(name, latest))


def _count(state: Jobs, model: str, number: int) -> None:
    state.numbers[model] = max(number, state.numbers.get(model, 0))


def _accept(state: Jobs, command: Accept, entry: Entry) -> None:
    submission = command.submission
    if state.submitted(submission):
        return
    if refusal := state.refusal():
        raise Refused(refusal.reason)
    state.check_caught_up()
    if state.membership.sites not in (None, tuple(sorted(command.allowances))):
        raise NotReady("the federation's sites have just changed")
    model = state.model(submission.request.model)
    if len(state.undecided(model.home)) >= command.queue_limit:
        raise NotReady(
            f"site {model.home} already has {command.queue_limit} unfinished jobs, which is its "
            "limit; wait for one, or cancel it"
        )
    if len(state.open) >= MAX_OPEN:
        raise NotReady(
            f"site {model.home} has {MAX_OPEN} jobs whose ending some site has yet to hear, which "
            "is the limit; `farspan status` names the site that is away"
        )
    number = state.numbers[model.spec.name] = state.numbers.get(model.spec.name, 0) + 1
    charter = Charter(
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
    )
    state.open[charter.job] = Job(
        charter=charter,
        submitted_us=command.now_us,
        cutoff_us=entry.time_us,
        allowances=command.allowances,
        accepted=command.accepted,
        plan=command.plan if state.may_start(model.home) else None,
    )


def _follow(state: Jobs, command: Follow, entry: Entry) -> None:
    directive, charter = command.directive, command.directive.charter
    job = state.find(charter.job)
    if job is None:
        _check_number_is_free(state, charter)
        _declare(state, charter.model)
        _count(state, charter.model.spec.name, charter.version)
        job = state.open[charter.job] = Job(
            charter=charter,
            submitted_us=command.now_us - command.age_us,
            cutoff_us=min(command.cutoff_us or entry.time_us, entry.time_us),
            allowances={},
            outcome=state.refusal(),
        )
    elif job.charter != charter:
        raise Conflict(
            f"job id {charter.job} is taken by a job of model {job.charter.model.spec.name}"
        )
    allowance = job.allowances.get(command.site, 0)
    job.allowances[command.site] = max(allowance, directive.allowance_bytes)
    job.plan = job.plan or directive.plan
    if not job.committed:
        job.outcome = directive.outcome or job.outcome
    job.account = job.account or directive.account


def _check_number_is_free(state: Jobs, charter: Charter) -> None:
    model = charter.model.spec.name
    for job in (state.open | state.closed).values():
        other = job.charter
        if job.committed and (other.model.spec.name, other.version) == (model, charter.version):
            raise Conflict(
                f"version {other.version} of model {model} came from job {other.job}, which site "
                f"{charter.home} has forgotten; run `farspan status` there"
            )


def _reopen(state: Jobs, command: Reopen, entry: Entry) -> None:
    directive, charter = command.directive, command.directive.charter
    if (job := state.find(charter.job)) and job.charter == charter:
        return
    if charter.job in state.open:
        raise NotReady(f"another job with the id {charter.job} has yet to end")
    _count(state, charter.model.spec.name, charter.version)
    state.closed.pop(charter.job, None)
    forgotten = f"the job's home, site {charter.home}, lost its record of it; submit a new job"
    state.open[charter.job] = Job(
        charter=charter,
        submitted_us=charter.submitted_us,
        cutoff_us=entry.time_us,
        allowances=command.allowances,
        outcome=directive.outcome or Outcome("refused", forgotten),
    )


def _advance(job: Job, command: Command) -> None:
    match command:
        case Grant(_, site, allowance, limit) if allowance > job.allowances[site]:
            if sum(job.allowances.values()) - job.allowances[site] + allowance <= limit:
                job.allowances[site] = allowance
        case Shelter(_, other):
            job.sheltered = other
        case Promise() if job.outcome is None:
            job.promised = True
        case Decide(_, outcome):
            job.outcome = job.outcome or outcome
        case Reinstate(_, outcome):
            job.outcome = outcome
        case Withdraw(_, outcome) if not job.promised:
            job.outcome = job.outcome or outcome

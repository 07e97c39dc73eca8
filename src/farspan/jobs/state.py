"""The site log's table of models, jobs and sites."""

from collections import Counter

from msgspec import Struct, field

from farspan.errors import Conflict, NotFound, NotReady
from farspan.jobs.api import AbsenceConsent, Account, Model, Plan, loss_finding
from farspan.jobs.backlog import Backlog
from farspan.jobs.history import History
from farspan.jobs.membership import Membership
from farspan.jobs.protocol import (
    Capacity,
    Definition,
    Directive,
    Outcome,
    Submission,
    VersionName,
)
from farspan.jobs.recovery import Recovery
from farspan.rows.api import Dataset
from farspan.steady import Instant
from farspan.versions.api import Choice

MAX_RUNNING = 4  # of one home's jobs; later ones have their cuts, and wait for a plan


class Job(Struct, kw_only=True):
    """A job at this site."""

    definition: Definition = field(name="charter")
    submitted_us: int  # on the clock of this site's nodes
    cutoff_us: int  # the same moment on its log's clock, which never goes back
    allowances: dict[str, int]  # this site's; at the home, every site's
    recalls: int = 0  # how often the home has asked the sites for their unspent bytes
    recalled: bool = False  # at the home: it has granted nothing since
    accepted: Instant | None = None  # the submission, on a steady clock
    as_of_us: int | None = None  # the same, by most sites' clocks
    plan: Plan | None = None
    copied_job: str | None = field(default=None, name="sheltered")  # it copies that job's version
    promised: bool = False  # it may have reported that it holds the version
    outcome: Outcome | None = None
    presumed: Outcome | None = None  # after a loss: its ending, unless a site knows of a commit
    account: Account | None = None
    forgotten: bool = False  # the site may have worked on it in a past that it has lost
    deposed: bool = False  # the site has voted for a later home, even if the model is gone since

    @property
    def deadline_us(self) -> int:
        """For people. Steady clocks decide."""
        return self.submitted_us + self.definition.allowed_us

    @property
    def committed(self) -> bool:
        return bool(self.outcome and self.outcome.committed)

    @property
    def fenced(self) -> bool:
        """Whether this site lacks the commit, never had it, and will not be the second to."""
        return self.deposed and not (self.committed or self.forgotten)

    def directive(self, site: str) -> Directive:
        return Directive(
            definition=self.definition,
            allowance_bytes=self.allowances.get(site, 0),
            recalls=self.recalls,
            as_of_us=self.as_of_us if self.definition.windowed else None,
            plan=self.plan,
            outcome=self.outcome,
            account=self.account,
        )


class Delivery(Struct, frozen=True):
    """How much of a declaration another site has, or why it rejects it."""

    size: int  # a dataset's columns, or a model's revision
    conflict: str | None = None
    generation: int = 0  # tells it from that of a deleted dataset or model of the same name
    id: str = ""  # likewise


class Closing(Struct):
    """A dataset that takes no rows and no model here, because its owner is deleting it."""

    dataset: Dataset
    id: int  # the time of the owner's entry, which tells it from a deletion that was withdrawn
    own: bool  # this site is that owner. Only it has the rest.
    closed: list[str] = []  # the other sites that have agreed
    decided: bool = False  # for good
    refusal: str = ""  # why it has ended instead


class Vote(Struct, frozen=True):
    """The highest number that this site has promised to a model's job without some site."""

    number: int
    model_id: str
    term: int
    job: str
    earlier: int  # the highest that it has promised to any other home


class Jobs(Struct):
    """The table's state."""

    models: dict[str, Model] = field(default_factory=dict)
    numbers: dict[str, int] = field(default_factory=dict)  # each model's highest job number
    deliveries: dict[str, dict[str, Delivery]] = field(default_factory=dict)  # by topic and site
    capacities: dict[str, Capacity] = field(default_factory=dict)  # as sites last reported them
    open: dict[str, Job] = field(default_factory=dict)
    closed: dict[str, Job] = field(default_factory=dict)  # oldest first
    history: History = field(default_factory=History)
    recovery: Recovery = field(default_factory=Recovery)
    membership: Membership = field(default_factory=Membership)
    first_versions: dict[str, int] = field(default_factory=dict)  # of deleted models without ids
    deleted_ids: dict[str, tuple[str, ...]] = field(default_factory=dict)  # by name, oldest first
    closings: dict[str, Closing] = field(default_factory=dict)  # by `drop_key`, oldest first
    dropped: dict[str, str] = field(default_factory=dict)  # only for `old_deletions`
    claims: dict[str, Model] = field(default_factory=dict)  # likewise
    apart: list[str] = field(default_factory=list)  # the models from before this site joined
    # Given up since its last loss: datasets by name, and models by `topic`.
    retaken: list[str] = field(default_factory=list)
    wary: bool = False  # no declaration deletes a model, as one did in earlier releases
    heard_us: dict[str, int] = field(default_factory=dict)  # when each site last showed its view
    askings: int = 0  # how often `unasked` was filled
    unasked: list[str] = field(default_factory=list)  # sites that may know more than this one
    inheriting: bool = False  # it is an heir, and some of those may have more of what it inherits
    wanted: dict[str, VersionName] = field(default_factory=dict)  # by model, to copy from them
    # By model and other site: the versions that it kept when it was last asked.
    offered: dict[str, dict[str, list[VersionName]]] = field(default_factory=dict)
    leaving: list[str] = field(default_factory=list)  # sites whose copies of those do not count
    held_choices: dict[str, dict[str, Choice]] = field(default_factory=dict)  # by site and model
    absence_consents: dict[str, AbsenceConsent] = field(default_factory=dict)  # by absent site
    votes: dict[str, Vote] = field(default_factory=dict)  # by model
    backlog: Backlog = field(default_factory=Backlog)

    def model(self, name: str) -> Model:
        if name not in self.models:
            raise NotFound(f"this site knows no model {name}; see `farspan model list`")
        return self.models[name]

    def dataset_of(self, model: str) -> str:
        """Empty if there is no such model."""
        return self.models[model].spec.dataset if model in self.models else ""

    def find(self, job: str) -> Job | None:
        return self.open.get(job) or self.closed.get(job)

    def job(self, job: str) -> Job:
        if found := self.find(job):
            return found
        raise NotFound(f"this site knows no job {job}; see `farspan job list`")

    def deleted(self, job: Job) -> bool:
        """Whether the job's model is gone, though another may have its name."""
        return self.is_deleted(job.definition.model)

    def is_homeless(self, job: Job) -> bool:
        return job.definition.home in self.membership.retired()

    def is_deleted(self, model: Model) -> bool:
        if model.id:
            return model.id in self.deleted_ids.get(model.spec.name, ())
        return model.first_version < self.first_versions.get(model.spec.name, 1)

    def shares(self, name: str, model_id: str) -> bool:
        """Whether the name stands for that model here, and the federation has a part in it."""
        return name in self.models and self.models[name].id == model_id and name not in self.apart

    def closing(self, dataset: Dataset) -> Closing | None:
        """None while the dataset is open."""
        closing = self.closings.get(drop_key(dataset))
        return closing if closing and not closing.refusal else None

    def last_deleted(self, name: str) -> Dataset | None:
        """The last dataset of the name that this site has deleted everywhere."""
        decided = [each.dataset for each in self.closings.values() if each.decided]
        return next((dataset for dataset in reversed(decided) if dataset.name == name), None)

    def ask(self, peers: list[str]) -> None:
        self.unasked, self.askings = peers, self.askings + 1

    def count(self, model: str, number: int) -> None:
        self.numbers[model] = max(number, self.numbers.get(model, 0))

    def lacks_version(self, job: Job) -> bool:
        """Whether the job's version is on its way back to this site, after a loss."""
        wanted = self.wanted.get(job.definition.model_name)
        recollected = self.unasked and not job.allowances  # its version is not yet asked for
        return bool(recollected or (wanted and wanted.job == job.definition.job))

    def kept_once(self, model: str) -> list[VersionName]:
        """The offered versions that at most one other site will go on keeping, newest first."""
        counts, retired = Counter[VersionName](), self.membership.retired()
        for peer, kept in self.offered.get(model, {}).items():
            for version in kept if peer not in retired else ():
                counts[version] += peer not in self.leaving
        return sorted((each for each, count in counts.items() if count <= 1), reverse=True)

    def undecided(self, home: str | None = None) -> list[Job]:
        """Oldest first."""
        return [
            job
            for job in self.open.values()
            if job.outcome is None and home in (None, job.definition.home)
        ]

    def has_ended_a_later(self, job: Job) -> bool:
        """Whether a later job of the same model has an outcome."""
        jobs, model = (*self.open.values(), *self.closed.values()), job.definition.model_name
        later = (other for other in reversed(jobs) if other.cutoff_us > job.cutoff_us)
        return any(other.outcome and other.definition.model_name == model for other in later)

    def void_numbers(self, model: Model) -> set[int]:
        """Those that the model's present home gave to jobs that ended before they began."""
        return {
            job.definition.version
            for job in (self.open | self.closed).values()
            if job.outcome and not (job.plan or job.committed or job.forgotten)
            if (own := job.definition.model).spec.name == model.spec.name
            if (own.id, own.term) == (model.id, model.term)
        }

    def highest_number(self, model: str) -> int:
        """The highest that this site has seen a job of the model have."""
        definitions = [job.definition for job in (self.open | self.closed).values()]
        seen = [definition.version for definition in definitions if definition.model_name == model]
        return max([self.numbers.get(model, 0), *seen])

    def refusal(self, dataset: str = "") -> Outcome | None:
        """The ending of every job, while this site has a loss that is not settled."""
        if loss := self.history.open_loss(dataset):
            finding = loss_finding(loss)
            return Outcome("refused", f"{finding.cause}. {finding.advice}")
        return None

    def is_caught_up(self, without: tuple[str, ...] = ()) -> bool:
        """For a job without some sites, the others' word will do, unless this site has a loss."""
        if not set(self.unasked) <= set(without):
            return False
        is_sound = not self.history.open_loss() and self.membership.outvotes(self.unasked)
        return not self.unasked or is_sound

    def check_caught_up(self, without: tuple[str, ...] = ()) -> None:
        if not self.is_caught_up(without):
            raise NotReady(
                f"this site has yet to learn the datasets, models and version numbers that site "
                f"{', '.join(self.unasked)} knows; that site must be reachable, and if it was "
                "wiped, be restored or resume first. See `farspan status`"
            )

    def ahead(self, home: str, without: tuple[str, ...]) -> list[Job]:
        """A home's undecided jobs, but for those that may be waiting for one of these sites."""
        jobs = self.undecided(home)
        return [job for job in jobs if set(without) <= set(job.definition.request.without)]

    def may_start(self, home: str, without: tuple[str, ...] = ()) -> bool:
        """Whether a home may give a plan to one more job without these sites."""
        return sum(job.plan is not None for job in self.ahead(home, without)) < MAX_RUNNING

    def submitted(self, submission: Submission) -> Job | None:
        """The job that an earlier try of this submission made."""
        job = self.find(submission.job)
        if job and job.definition.request != submission.request:
            raise Conflict(
                f"job id {submission.job} is taken by another request, for model "
                f"{job.definition.request.model}; choose a new id"
            )
        return job


def dataset_key(dataset: Dataset) -> str:
    """Tells a dataset from the others that had its name at this site."""
    return f"{dataset.id}/{dataset.generation}"


def drop_key(dataset: Dataset) -> str:
    """The same at every site, where only the generations of datasets without ids are."""
    return f"{dataset.name}/{dataset.id or dataset.generation}"


def topic(kind: str, name: str) -> str:
    """The key of a dataset's or model's declaration in `Jobs.deliveries`."""
    return f"{kind}/{name}"

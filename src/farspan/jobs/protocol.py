"""What sites say to each other about jobs.

A job's home sends each site a `Directive` with all that it has decided so far, and each site
sends the home a `Report` with all that it has done so far. Neither is a step in a dialogue, so
either may be lost, repeated or overtaken, and a new leader simply sends its current one.
"""

from enum import IntEnum
from typing import Annotated, Literal

from msgspec import Meta, Struct, field

from farspan.exposure.api import Standing
from farspan.exposure.unfinished import Receipt
from farspan.jobs.api import Account, Ending, Finding, Footprint, JobRequest, Model, Plan
from farspan.rows.api import Dataset, Meant
from farspan.sitelog.api import Hardware
from farspan.specs import (
    MAX_COLUMNS,
    MAX_COMPONENTS,
    Allowance,
    Cut,
    Forecast,
    Guarantee,
    Name,
    SolverSettings,
    Weighting,
)
from farspan.steady import Instant
from farspan.transport.api import Method
from farspan.versions.api import Loss

Count = Annotated[int, Meta(ge=0, lt=2**62)]
Positive = Annotated[float, Meta(gt=0, le=1e15)]

DELAY_US = 1_500_000  # a directive that takes longer is stale, and would make a cut late


class Definition(Struct, frozen=True, kw_only=True):
    """A job as its home accepted it. Times are on the home's clock."""

    job: Name
    model: Model
    dataset_owner: Name
    request: JobRequest
    submitter: str
    version: Count
    parent: Count | None
    submitted_us: Count
    cap_bytes: Count
    estimate_bytes: Count
    columns: Count  # the width that the estimate is for
    arithmetic: str  # the home's fingerprint, which is also the version of the job's messages
    windowed: bool = False  # then the sites cut only once they know the job's day
    meant: Meant = Meant("")  # the dataset, as it was with `columns` columns
    # The versions since its night that readers did not get, and that it may replace although it
    # lacks some of their sites. None: it may replace any.
    unserved: tuple[Count, ...] | None = None

    @property
    def home(self) -> str:
        return self.model.home

    @property
    def model_name(self) -> str:
        return self.model.spec.name

    @property
    def dataset(self) -> str:
        return self.model.spec.dataset

    @property
    def allowed_us(self) -> int:
        """From the submission to the deadline."""
        return int(self.request.deadline_s * 1e6)


class Outcome(Struct, frozen=True):
    """How a job ends."""

    ending: Ending
    reason: str | None = None
    cuts: dict[Name, Cut] = field(default_factory=dict)  # of a commit: each site's
    losses: tuple[Loss, ...] = ()  # of a commit: every site's
    total_privacy: Guarantee | None = None  # of a commit: the weakest of the sites'
    forecast: Forecast | None = None  # of a job that asked for nothing more
    reads: dict[Name, float] = field(default_factory=dict)  # of a commit: each site's

    @property
    def committed(self) -> bool:
        return self.ending == "committed"


class Directive(Struct, frozen=True, kw_only=True):
    """All that the home has decided about a job, as it concerns one site."""

    format: Literal[1] = 1
    definition: Definition = field(name="charter")
    allowance_bytes: Count  # with all that the site has given back
    recalls: Count = 0  # how often it has asked the sites for their unspent bytes
    as_of_us: Count | None = None  # in a window: the submission, by most sites' clocks
    plan: Plan | None = None
    outcome: Outcome | None = None
    account: Account | None = None


class Timing(Struct, frozen=True, array_like=True):
    """Goes with a directive, and lets a site place the submission on its own steady clock."""

    age_us: Count  # of the job, at least, when the directive was sent
    submitted: Instant | None  # on the site's clock, at the latest, worked out from an `Answer`
    holdups: tuple[Finding, ...] = ()  # every site's at that age, which no log keeps
    shared: bool = False  # a second site has the directive's commit


class Link(Struct, frozen=True, array_like=True):
    """A link into the site that reports it. None means not measured."""

    round_trip_s: Positive | None
    bytes_per_s: Positive | None
    rough: bool = False  # whether short bursts gave that speed


class Capacity(Struct, frozen=True, kw_only=True):
    """What planning needs to know of a site. Its rows and entries are coarsely rounded."""

    nodes: Annotated[int, Meta(ge=1)]
    machines: Annotated[int, Meta(ge=1)] = 1  # on which those run
    threads: Annotated[int, Meta(ge=1)]  # of all its nodes
    speed: Positive  # of an average thread, lately
    wide_vectors: bool = False  # whether its leader has AVX-512, which the speed does not show
    hardware: Hardware | None = None  # of all its nodes
    memory_bytes: Count  # the budget of its smallest node
    rows: Count
    entries: Count
    links: dict[str, Link]
    exposure: Standing | None = None  # None: it adds no noise
    secure: bool = False  # whether that is its policy
    footprint: Footprint | None = None  # of the job that a `Survey` asked about


class Stage(IntEnum):
    """How far a site is with a job."""

    JOINED = 0
    CUT = 1
    HELD = 2  # the version is on two of its nodes, unseen by readers
    ENDED = 3  # it has published or discarded the version


class Report(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """All that a site has done for a job."""

    job: Name
    submitted_us: Count = 0  # as in the definition: a home that lost its past may use an id again
    stage: Stage = Stage.JOINED
    cut: Cut | None = None
    losses: tuple[Loss, ...] = ()
    total_privacy: Guarantee | None = None  # of its ledger, with this job
    capacity: Capacity | None = None
    allowance: Allowance | None = None  # that its exposure budget offers the job
    repeated: Allowance | None = None  # that the same job had before, if its rows here are the same
    receipt: Receipt | None = None  # once the job has ended without a version
    digest: str | None = None  # of the version that it holds
    reads: float | None = None  # of its entries, that this version took
    outcome: Outcome | None = None  # the one in its log, or the one that it asks for
    holdup: Finding | None = None  # what has kept it from going on for a while
    needs_bytes: Count = 0  # the allowance that its next send needs
    sent_bytes: dict[str, Count] = field(default_factory=dict)
    recalls: Count = 0  # as in the last directive that it has given bytes back for
    returned_bytes: Count = 0  # of its allowance, in all
    fenced: bool = False  # it has voted for a later home, and lacks this one's commit


class Answer(Struct, frozen=True):
    """A site's answer to a directive. Without a report, it could not place the submission."""

    heard: Instant
    report: Report | None


class Submission(Struct, frozen=True):
    """A request on its way to the model's home."""

    job: Name
    request: JobRequest
    submitter: str


class Demand(Struct, frozen=True, kw_only=True):
    """What a job's footprint at a site depends on, beside that site's rows."""

    columns: Annotated[int, Meta(ge=1, le=MAX_COLUMNS)]
    k: Annotated[int, Meta(ge=1, le=MAX_COMPONENTS)]
    weighting: Weighting
    settings: SolverSettings
    warm: bool
    message_bytes: Count  # that the site stores
    rounds: Count = 0  # that it is expected to make, if more is known than its settings


class Survey(Struct, frozen=True):
    """Asks a site for its capacity, for a dry run on a dataset."""

    dataset: Name
    job: Demand | None = None


class VersionName(Struct, frozen=True, order=True, array_like=True):
    """A committed version, and the job that made it."""

    number: Count
    job: Name


class Missed(Struct, frozen=True, order=True, array_like=True):
    """The newest version of a model that was made without some site."""

    number: Count
    accounted: bool  # its job has finished, so the record of that can be copied


class Inventory(Struct, frozen=True, kw_only=True):
    """All that one site knows and every site should."""

    datasets: list[Dataset]
    models: list[Model]
    numbers: dict[Name, Count]  # by model: the highest that any job has had
    latest: dict[Name, VersionName]
    kept: dict[Name, list[VersionName]] = {}  # all that are published


class Inspection(Struct, frozen=True, kw_only=True):
    """One site's own account of what it does for a job, and what troubles it."""

    doing: str
    busy: bool  # its nodes have work in hand
    recent_work_s: float  # its threads' time in the last few phases
    findings: list[Finding]
    waiting_for: dict[str, float]  # by site, in seconds
    links: dict[str, Link]
    unreachable: dict[str, str]  # by site, with the cause
    sent_bytes: Count
    relayed: dict[str, list[str]] = {}  # by site, with the relays
    took_s: float = 0.0  # to make this account
    recent_disk_s: float = 0.0  # the part of `recent_work_s` that it waited for its disks
    write_s: float = 0.0  # the usual time of a write at its leader, which syncs before each send


DIRECT: Method[tuple[Directive, Timing], Answer] = Method(
    "jobs.direct", tuple[Directive, Timing], Answer
)
REPORT: Method[Report, bool] = Method("jobs.report", Report, bool)
"""The answer is False if the home does not have the job open."""
RECALL: Method[Directive, Directive] = Method("jobs.recall", Directive, Directive)
"""Shows the home a job that it does not have open, and gets the directive that ends it."""
SUBMIT: Method[Submission, Directive | None] = Method("jobs.submit", Submission, Directive | None)
"""The answer has the job if the home has closed it, and so will not send it."""
CANCEL: Method[tuple[str, str], None] = Method("jobs.cancel", tuple[Name, str], None)
SURVEY: Method[Survey, Capacity] = Method("jobs.survey", Survey, Capacity)
INSPECT: Method[str, Inspection] = Method("jobs.inspect", Name, Inspection)

"""The requests and answers of the model and job endpoints."""

from datetime import UTC, datetime
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct
from msgspec.structs import replace

from farspan.exposure.api import Spending, Standing
from farspan.runtime.order import Progress
from farspan.specs import (
    ADDED,
    MAX_SITES,
    Allowance,
    Forecast,
    ModelSpec,
    Name,
    SolverSettings,
    Spec,
)
from farspan.units import describe_bytes
from farspan.versions.api import Loss

DAY_S = 86_400.0
MAX_WAIT_S = 30.0  # the longest that one request may wait for a job to end
SURVEY_S = 120.0  # the longest that a site may take to read a sample of its rows, for a dry run
NIGHT_S = 60.0  # the longest that the sites may take to find or start a night's job
NOTICED_WAIT_S = 10.0  # from which a wait for another site is shown as a problem
DEADLINE_PASSED = " s passed with the job "  # in the reason of a job that ran out of time
NEW_JOB = "; submit a new "  # in the reason of a job that another could make up for
HAS_THE_NIGHT = " already has the night "  # in that of one that a fuller version has made needless
LIMITS = tuple(
    name
    for name in ModelSpec.__struct_fields__
    if name not in ("name", "dataset", "k", "weighting")
)
"""The fields of a model that can be changed."""

Ending = Literal["committed", "refused", "cancelled", "failed"]
JobState = Literal["waiting", "queued", "running", "committing", "deleted"] | Ending


class Model(Struct, frozen=True):
    """A model, and the site that numbers and decides its jobs."""

    spec: ModelSpec
    home: Name
    first_version: int = 1  # above those of deleted models of the same name
    revision: int = 0  # rises with each change of its limits
    id: str = ""  # see `specs.new_id`; empty if an earlier release declared it
    follows: tuple[str, ...] = ()  # the ids of the last deleted models of the name
    term: int = 0  # rises whenever a majority moves its home; see `votes`

    def is_like(self, other: "Model") -> bool:
        """Whether the two differ at most in their limits, and in when they were declared."""
        same = replace(self, id=other.id, follows=other.follows, first_version=other.first_version)
        return same.is_revision_of(other)

    def is_revision_of(self, other: "Model") -> bool:
        """Whether the two differ at most in their limits, and by moves of their home."""
        spec = replace(self.spec, **{name: getattr(other.spec, name) for name in LIMITS})
        home = self.home if self.term == other.term else other.home
        return (
            replace(self, spec=spec, revision=other.revision, home=home, term=other.term) == other
        )


class ModelStatus(Struct, frozen=True):
    """A model as one site knows it. Only its home knows which sites have yet to learn it."""

    model: Model
    pending_sites: list[str]
    conflicts: dict[str, str]  # by site: why it rejects the declaration
    unreachable_sites: list[str] = []  # of the pending ones, if the request has waited for them


class Spread(Struct, frozen=True):
    """How far a dataset's declaration has come. Only its owner knows of sites that lack it."""

    pending_sites: list[str]
    conflicts: dict[str, str]  # by site: why it rejects the declaration
    unreachable_sites: list[str] = []  # of the pending ones, if the request has waited for them


class JobRequest(Spec, frozen=True, kw_only=True):
    """What a submitter asks for."""

    model: Name
    settings: SolverSettings = SolverSettings()
    cutoff_us: Annotated[int, Meta(ge=0, lt=2**62)] | None = None  # default: the submission
    wait_for_seal: Name | None = None  # each site cuts once it has sealed this label
    keep_previous_cut: tuple[Name, ...] = ()  # sites that take part with their last snapshot
    parent: Annotated[int, Meta(ge=1)] | Literal["latest", "none"] = "latest"
    warm: bool = True  # start from the parent, if there is one
    coordinator: Name | None = None  # default: placed by measurement
    cap_bytes: Annotated[int, Meta(ge=1, lt=2**62)] | None = None  # default: from the estimate
    allowance: Allowance | None = None  # of the exposure budget, if less than the sites offer
    deadline_s: Annotated[float, Meta(gt=0, le=30 * DAY_S)] = DAY_S
    # End before the passes, as cancelled, with privacy's likely cost.
    forecast: Annotated[bool, ADDED] = False
    # Sites whose rows it leaves out. The others must be a majority, and all consent.
    without: Annotated[tuple[Name, ...], ADDED] = ()


class Night(Spec, frozen=True):
    """A scheduler's question which job is the night's. The request's seal names the night."""

    request: JobRequest
    overdue: bool = False  # it has waited until its deadline, so late sites may be left out
    awaited: Name | None = None  # a job that it has seen commit: rows loaded since do not count


class NightJob(Struct, frozen=True):
    """The night's job."""

    job: Name
    silent: list[str] = []  # its sites that cannot say whether their rows have changed since


class Plan(Struct, frozen=True, kw_only=True):
    """How the sites share a job's work. The home fixes it once."""

    coordinator: Name
    shares: dict[Name, Annotated[int, Meta(ge=0)]]  # each site's weight in the ownership of strips
    columns: int
    allowance: Allowance = Allowance(0.0, 0.0)  # of the exposure budget; open sites need none
    repeat: bool = False  # every site has had the same job, under that allowance
    all_decide: bool = False  # every site solves the rounds' small matrices for itself
    secure: bool = False  # some site's policy is, so all of them mask every sum


class Account(Struct, frozen=True, omit_defaults=True):
    """What a job took, known once every site has acted on its ending."""

    seconds: float  # from submission until the home knew the version readable everywhere
    link_bytes: dict[str, dict[str, int]]  # by sender, then receiver
    spent: Spending | None = None  # of a private job without a version: the most at any site

    @property
    def wan_bytes(self) -> int:
        return sum(sum(sent.values()) for sent in self.link_bytes.values())

    def figures(self) -> dict[str, Any]:
        """The fields that it gives a manifest."""
        return {"seconds": self.seconds, "wan_bytes": self.wan_bytes, "link_bytes": self.link_bytes}


class RefusedSubmission(Struct, frozen=True):
    """A submission that never became a job."""

    job: str
    time_us: int
    reason: str


class JobStatus(Struct, frozen=True, kw_only=True):
    """A job as one site sees it. "committed" means that the version is readable at that site."""

    job: str
    request: JobRequest
    home: str
    submitter: str
    version: int  # the number that its version has, or would have had
    parent: int | None
    state: JobState
    reason: str | None  # why it was refused, was cancelled or failed
    held_back: list[str] = []  # why a committed version did not become the latest here
    superseded_by: int | None = None  # if it is held back, any later version that readers get
    rolled_back: bool = False  # an admin has since chosen an earlier version
    forecast: Forecast | None = None  # if the request asked for one
    submitted_us: int
    deadline_us: int
    cap_bytes: int
    plan: Plan | None
    progress: Progress | None
    waiting_for: dict[str, float]  # by site, in seconds
    holdups: list["Finding"] = []  # what those sites say holds them up
    sent_bytes: int  # by this site; in the end, its part of `wan_bytes`
    seconds: float | None  # these three are set once every site has acted on the ending
    wan_bytes: int | None
    link_bytes: dict[str, dict[str, int]] | None

    @property
    def ended(self) -> bool:
        return self.state in ("committed", "refused", "cancelled", "failed", "deleted")

    @property
    def final(self) -> bool:
        """Whether waiting is over: the version is readable everywhere, or never will be."""
        return self.ended and (self.state != "committed" or self.seconds is not None)


GOES_ON = "The job goes on by itself once that is mended, and is refused at its deadline."


class Finding(Struct, frozen=True):
    """One thing that holds a job up, or ended it."""

    kind: Literal["site", "link", "node", "seal", "cutoff", "queue", "bytes", "error", "ending"]
    subject: str  # a site, "site/node" or "site->site"
    cause: str
    advice: str


class SiteChange(Spec, frozen=True, kw_only=True):
    """Adds sites to the federation, or retires them."""

    action: Literal["add", "retire"]
    sites: Annotated[tuple[Name, ...], Meta(min_length=1, max_length=MAX_SITES)]
    heir: Name | None = None  # gets their models and datasets; default: the first that remains


class Consent(Struct, frozen=True):
    """One site's consent to a change."""

    change: SiteChange
    by: str  # "admin@site"
    time_us: int = 0


class AgreedChange(Struct, frozen=True):
    """A change that is made, with the consent of every site that remained."""

    change: SiteChange
    consents: tuple[Consent, ...]


class PendingChange(Struct, frozen=True):
    change: SiteChange
    consents: list[Consent]
    waiting_for: list[str]  # sites


class AbsenceRequest(Spec, frozen=True, kw_only=True):
    """For how long this site's admin consents to jobs without another site."""

    for_s: Annotated[float, Meta(gt=0, le=366 * DAY_S)] = 7 * DAY_S


class AbsenceConsent(Struct, frozen=True):
    """This site's consent to the jobs without another that are submitted before some time."""

    without: Name
    by: str  # "admin@site"
    until_us: int


class Sites(Struct, frozen=True, kw_only=True):
    """The federation, as one site knows it."""

    members: list[str]  # the sites that take part in jobs
    configured: list[str]  # those in the answering node's configuration
    changes: list[AgreedChange]
    pending: list[PendingChange]
    unaware: list[str]  # members that are not yet known to have made the same changes
    catching_up_with: list[str]  # members whose datasets and models this site has yet to copy
    told_until_us: dict[str, int]  # by member: how far it remembers this site's log
    disputes: list[Finding] = []  # over datasets and models that the sites do not share
    lost_erasures: list[Finding] = []  # by dataset: what this site must repeat before it resumes
    absence_consents: list[AbsenceConsent] = []  # this site's, while they last
    secure: list[str] = []  # the members whose policy is that, so that no job may lack a site


class Resume(Spec, frozen=True, kw_only=True):
    """An admin's word on what the site lost: it is all loaded again, or it stays lost."""

    rows: Literal["reloaded", "lost"]
    note: Annotated[str, Meta(max_length=200)] = ""
    accept_lost_erasures: bool = False  # go on although some have not been repeated


def iso_time(time_us: int) -> str:
    return datetime.fromtimestamp(time_us / 1e6, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def loss_finding(loss: Loss) -> Finding:
    """A loss that is not settled, in words."""
    if name := loss.dataset:
        return Finding(
            "site",
            loss.site,
            f"dataset {name} was deleted while site {loss.site} was away, by an earlier release or "
            "before a restore, and that site has dropped rows that it may have acknowledged since",
            f"At site {loss.site}, send those loads and erasures to the next dataset {name}, and "
            "run `farspan site resume --reloaded`. To go on without them, run "
            "`farspan site resume --accept-loss` there.",
        )
    after = f" after {iso_time(loss.since_us)}" if loss.since_us else ""
    sign = f"is behind what site {loss.witness} remembers of it"
    if loss.witness == loss.site:
        sign = "has gone back in time" if after else "has dropped its own rows"
    return Finding(
        "site",
        loss.site,
        f"site {loss.site} was wiped or restored from a backup, and {sign}. "
        f"It may lack the rows that it acknowledged{after}"
        + (", and rows erased since then may be back" if after else ""),
        f"At site {loss.site}, "
        + ("" if after else "first run `farspan site restore` if there is a backup. Then ")
        + "repeat the loads that `farspan rows loads` lacks (with --replay) and the erasures, in "
        "their order, and run `farspan site resume --reloaded`. To go on without the loads, run "
        "`farspan site resume --accept-loss` there.",
    )


class Why(Struct, frozen=True, kw_only=True):
    """A job's state, and what holds it up, gravest first."""

    status: JobStatus
    findings: list[Finding]
    stages: dict[str, str]  # what each site is doing
    spent_bytes: int  # by the sites that answered
    seconds_left: float | None  # from the rounds so far, and the last job like it
    deadline_in_s: float


class Footprint(Struct, frozen=True, kw_only=True):
    """What a job needs of the tightest node of a site, by a model, and what that node has.

    The plain figures are those of a usual job. It is refused only if even the least do not fit.
    """

    memory_bytes: int
    least_memory_bytes: int
    budget_bytes: int  # the node's `memory_bytes`
    least_budget_bytes: int = 0  # for the matrices of a large k, which cannot go to disk
    machine_bytes: int  # its machine's memory, or its cgroup's limit
    spill_bytes: int  # of scratch files
    disk_bytes: int  # those, the job's messages and the version
    least_disk_bytes: int
    free_disk_bytes: int
    disk_bytes_per_s: float | None = None  # the site's slowest, if a dry run's job spills

    @property
    def fits(self) -> bool:
        return self.lack is None

    @property
    def lack(self) -> str | None:
        """Why the job cannot run, and what would help."""
        needs, cures = [], []
        if self.least_memory_bytes > self.machine_bytes:
            needs.append(_shortage("memory", self.least_memory_bytes, self.machine_bytes))
            cures.append("use machines with more memory")
        elif self.least_budget_bytes > self.budget_bytes:
            needs.append(_shortage("`memory_bytes`", self.least_budget_bytes, self.budget_bytes))
            cures.append(f"lower k, or raise that to about {describe_bytes(self.memory_bytes)}")
        if self.least_disk_bytes > self.free_disk_bytes:
            needs.append(_shortage("free disk space", self.least_disk_bytes, self.free_disk_bytes))
            more = describe_bytes(self.disk_bytes - self.free_disk_bytes)
            cures.append(f"add nodes, or give each about {more} more disk space")
        return f"{', and '.join(needs)}; {'; '.join(cures)}" if needs else None

    @property
    def doubt(self) -> str | None:
        """What may go wrong, though the job is not refused."""
        if self.disk_bytes > self.free_disk_bytes:
            return "the job may fill a disk, and would then wait for room or be refused"
        if self.least_memory_bytes > self.budget_bytes:
            return f"a node will pass its `memory_bytes` of {describe_bytes(self.budget_bytes)}"
        if self.memory_bytes > self.budget_bytes:
            return f"a node may pass its `memory_bytes` of {describe_bytes(self.budget_bytes)}"
        return None


def _shortage(what: str, least_bytes: int, present_bytes: int) -> str:
    least, present = describe_bytes(least_bytes), describe_bytes(present_bytes)
    return f"a node needs at least {least} of {what} and has {present}"


class Prediction(Struct, frozen=True, kw_only=True):
    """A dry run's answer. Times and memory come from a cost model, not from a run."""

    based_on_version: int | None  # whose rounds, bytes and pace it assumes; None: typical ones
    coordinator: str
    shares: dict[str, int]
    columns: int
    rounds: int
    seconds: float
    link_seconds: float
    compute_seconds: float
    wan_bytes: int
    cap_bytes: int
    node_memory_bytes: dict[str, int]  # by site; beyond the budget a node spills to disk
    node_spill_bytes: dict[str, int]
    fits: bool | None = None  # None: a site cannot read its rows, or has a release before 0.7.0
    footprints: dict[str, Footprint] = {}  # by site
    exposure: dict[str, Standing] = {}  # by site, if it adds noise
    secure_sites: list[str] = []  # whose policy is that, so that every sum is masked
    forecast: Forecast | None = None  # of a private night, from the version that it starts from

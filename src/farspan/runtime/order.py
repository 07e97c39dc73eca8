"""What the engine is asked to do, and how it reports progress."""

from msgspec import Struct, field

from farspan.specs import (
    COLD_ALLOWANCE,
    Allowance,
    Cut,
    Forecast,
    ModelSpec,
    RoundTimes,
    SolverSettings,
)


class Order(Struct, frozen=True, kw_only=True):
    """One site's instructions for a job. Only `cut` differs between sites."""

    job: str
    sites: list[str]  # sorted; sums across sites follow this order
    absent: tuple[str, ...] = ()  # the federation's other sites
    coordinator: str
    shares: list[int]  # each site's weight in the ownership of strips
    model: ModelSpec
    settings: SolverSettings
    columns: int
    cut: Cut
    arithmetic: str  # the fingerprint that the job was submitted under
    parent: int | None = None  # the version that signs and drift refer to
    warm: bool = False  # start from the parent
    allowance: Allowance = COLD_ALLOWANCE
    repeat: bool = False  # as in `Plan`
    restart: bool = False  # it is cold only since no night can start from the parent
    forecast: bool = False  # as in `JobRequest`
    all_decide: bool = False  # as in `Job`
    secure: bool = False  # the same
    submitted_us: int = 0  # by its home's clock; ranks the jobs that take turns

    @property
    def start(self) -> int | None:
        """The version that a warm job starts from."""
        return self.parent if self.warm else None


class Progress(Struct, kw_only=True):
    """How far a site has come."""

    phase: str = "starting"
    round: int = 0
    rounds_estimate: int = 0
    missed_estimate: float | None = None
    history: list[float] = field(default_factory=list)  # as in `Quality`, so far
    forecast: Forecast | None = None  # of a private job that has no parent to start from
    trouble: str | None = None  # why the last attempt ended, until the next one gets going
    resumed: int = 0  # attempts that have ended since the job last reached a new phase
    left_out: list[str] = field(default_factory=list)  # live nodes that the work goes round
    working: bool = False  # whether any node was computing at the last look
    behind: list[str] = field(default_factory=list)  # the jobs whose memory it waits for
    waiting_on_nodes: dict[str, float] = field(default_factory=dict)  # oldest task's age, seconds
    alone_s: dict[str, float] = field(default_factory=dict)  # of computing while most nodes wait
    timeline: list[RoundTimes] = field(default_factory=list)

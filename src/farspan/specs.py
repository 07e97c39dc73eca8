"""What users ask for and what they get back: the types that every layer shares."""

import secrets
from collections.abc import Iterable, Mapping
from datetime import date
from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType
from msgspec.structs import astuple, force_setattr, replace

from farspan.errors import Refused

MAX_COLUMNS = 2**26
MAX_COMPONENTS = 1024
MAX_SITES = 12
MAX_PRIVACY_COST = 0.01  # unless a model accepts more
MIN_RELIABILITY = 0.3  # below it, an item's loadings are published as zero
LONG_ROW = 512  # entries on average, from which a job's plan counts rows as long

_NAME_PATTERN = r"\A[A-Za-z0-9][A-Za-z0-9_.-]{0,63}\Z"

Name = Annotated[str, Meta(pattern=_NAME_PATTERN)]
"""The name of a site, node, dataset, model or job. It is safe as a file name."""


def new_id(now_us: int) -> str:
    """Tells a dataset or model from all others of its name. An older one sorts first."""
    return f"{now_us:014x}{secrets.token_hex(5)}"


def plain_words(error: Exception) -> str:
    """Why a value was rejected, with the rule for a `Name` in words."""
    if repr(_NAME_PATTERN) not in str(error):
        return str(error)
    return "a name has 1 to 64 letters, digits and `_.-`, and starts with a letter or digit"


class Spec(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Base of user-written settings, where a misspelt field is an error."""


ADDED = Meta(description="left out of requests and answers while it has its default")
"""Marks a field that a `Spec` has gained since 0.4.0. Clients up to 0.5.0 refuse unknown ones."""


Power = Annotated[float, Meta(ge=0, le=1)] | UnsetType
"""It is unset for 0, so that no encoding has it then, and earlier releases can read them all."""


class Weighting(Spec, frozen=True, kw_only=True):
    """How raw values become matrix entries. The steps apply in the order of the fields."""

    values: Literal["raw", "binary", "log1p"] = "raw"
    idf: bool = False
    item_power: Power = UNSET  # of an item's number of rows plus 5, by which it is divided
    row_power: Power = UNSET  # of a row's number of entries, by which it is divided
    row_norm: Literal["none", "clip", "unit"] = "none"
    max_norm: Annotated[float, Meta(gt=0)] = 1.0  # the length that "clip" shortens rows to

    def __post_init__(self) -> None:
        for name, power in zip(("row_power", "item_power"), self.powers, strict=True):
            force_setattr(self, name, power or UNSET)

    def __str__(self) -> str:
        rows, items = self.powers
        norms = {"none": "", "unit": "unit", "clip": f"clip at {self.max_norm:g}"}
        powers = f"item power {items:g}" * bool(items), f"row power {rows:g}" * bool(rows)
        steps = self.values, "idf" * self.idf, *powers, norms[self.row_norm]
        return ", ".join(filter(None, steps))

    @property
    def powers(self) -> tuple[float, float]:
        """Of rows, and of items."""
        rows, items = (0.0 if p is UNSET else float(p) for p in (self.row_power, self.item_power))
        return rows, items

    @property
    def counts_items(self) -> bool:
        """Whether a job counts each item's rows. Its version keeps the counts as IDFs."""
        return self.idf or bool(self.powers[1])

    @property
    def scales_rows(self) -> bool:
        return self.row_norm != "none" or bool(self.powers[0])


Policy = Literal["private", "masked", "secure", "open"]
"""A site's own choice, from its configuration. "masked" is private, and always masks its sums.
"secure" always masks them too, and adds no noise."""
NOISY = "private", "masked"  # the policies that add noise, and so have a budget
WITHOUT_NOISE = (
    "have every site choose a policy without noise, under which exact totals can reveal rows: "
    "secure, which masks the sums of three or more sites, or open. A deployment sets that in its "
    'configuration, as in policy = "secure", and `farspan fit` takes --policy secure '
    "or --policy open"
)
FEWEST_SECURE_SITES = 3  # with two, each could take its own part from a total

Share = Annotated[float, Meta(ge=0)]


def check_secure_sites(count: int, with_entries: bool = False) -> None:
    """Refuse a job whose totals would show one site's part to another."""
    if count < FEWEST_SECURE_SITES:
        raise Refused(
            f'the policy "secure" needs {FEWEST_SECURE_SITES} sites{" with rows" * with_entries}, '
            f"and this job has {count}: a site could take its own part from each total, and have "
            f"the other's. {'Load rows at more sites' if with_entries else 'Add a site'}, or "
            'choose "private" or "open"'
        )


def old_policy_words(settings: Iterable[str]) -> str:
    """The upgrade step for a policy of release 0.1.0."""
    return (
        f"a policy no longer has settings ({', '.join(settings) or 'an empty table'}). Remove "
        'them and choose "private", the default, or "open". A model\'s max_privacy_cost takes the '
        "place of max_shield_cost"
    )


class ModelSpec(Spec, frozen=True, kw_only=True):
    """A model: which dataset, how many components, and how its values are weighted."""

    name: Name
    dataset: Name
    k: Annotated[int, Meta(ge=1, le=MAX_COMPONENTS)]
    weighting: Weighting = Weighting()
    max_privacy_cost: Share = MAX_PRIVACY_COST  # of exact PCA's variance; 1 accepts any cost
    max_drift: Share | None = None  # past either of these, a version waits to be promoted
    max_row_change: Share | None = None  # of any one site's rows
    # A private job scales longer rows down to this length. None: the first job picks one.
    row_bound: Annotated[Annotated[float, Meta(ge=1e-30, le=1e30)] | None, ADDED] = None
    # A version that lacks sites is served if it has this many. None: it waits to be promoted.
    min_sites: Annotated[Annotated[int, Meta(ge=2, le=MAX_SITES)] | None, ADDED] = None


class SolverSettings(Spec, frozen=True, kw_only=True):
    """The settings of a job that its bits depend on."""

    seed: Annotated[int, Meta(ge=0, le=2**63 - 1)] = 0
    method: Literal["fast", "float32", "textbook"] = "fast"
    rounds: Annotated[int, Meta(ge=0, le=1000)] | None = None  # fixed; waives the contract
    loss: Annotated[float, Meta(ge=1e-6, le=0.1)] = 1e-3  # share of the best variance to miss
    centre: bool = True
    max_privacy_cost: Share | None = None  # for this job, in place of the model's


class Cut(Struct, frozen=True):
    """One site's part of a snapshot: the receipts of a dataset up to a site log entry."""

    dataset: str
    index: int
    cutoff_us: int
    columns: int
    first_day: date | None = None  # of its window, if the dataset has one
    first_columns: int = 0  # for readers: the dataset's first width, if the site knows it
    index_bases: tuple[int, ...] = ()  # and from where the site's tables number their items
    dated_us: int | None = None  # the cutoff's time of day, if the log's time was ahead of that
    empty_night: bool = False  # the job waited for a seal, and no load for that label had a line

    @property
    def time_us(self) -> int:
        """From when its rows' age counts."""
        return self.dated_us or self.cutoff_us


class Allowance(Struct, frozen=True):
    """What a job may spend. Exposure is the sum of 1 / sigma^2 over its passes and moments."""

    usual: float  # what it plans its noise for
    most: float  # with further passes, for a trend or a failed check
    usual_mu_squared: float | None = None  # the same for a whole row, if a site limits `epsilon`
    most_mu_squared: float | None = None


COLD_ALLOWANCE = Allowance(3.0, 4.5)  # of a dataset's first job, under the default limit


class Guarantee(Struct, frozen=True):
    """The differential privacy of all jobs so far, for adding or removing one row."""

    epsilon: float
    delta: float
    complete: bool  # False: it lacks jobs without noise or of earlier releases, or a lost message

    def __str__(self) -> str:
        if not (self.complete or self.epsilon):
            return "an unknown epsilon"
        left_out = "" if self.complete else ", not counting jobs whose epsilon is unknown"
        return f"epsilon {self.epsilon:,.1f} at delta {self.delta:g}{left_out}"


SKETCH_PROBES = 32


COST_FACTOR = 1.25  # times its privacy cost: what a version may miss
COST_SLACK = 0.001  # what it may miss beyond that and its loss


class Quality(Struct, frozen=True, kw_only=True):
    """A version's own account of its accuracy. What was not measured is None."""

    missed_estimate: float | None  # share of the best possible captured variance, if known
    residuals: list[float]  # per component, |Cw - theta w| / theta; empty if not measured
    history: list[float]  # captured share of the total variance after each round
    privacy_cost: float = 0.0  # the share that bounding and noise cost on top, estimated high
    exposure: float | None = None  # that a private job's messages add, if none is a repeat
    resolved_items: float | None = None  # the share with a reliability of MIN_RELIABILITY or more
    resolved_entries: float | None = None  # the share of all entries that those items have
    variance_error: float | None = None  # private: the most that one may be off, relatively
    total_variance_error: float | None = None  # the same, of the total variance
    mean_noise: float | None = None  # private: the deviation of an item's mean, with any bias
    unseen_cost: float | None = None  # the part of `privacy_cost` that could not be ruled out
    shield_entries: int = 0  # these two are only set in versions of release 0.1.0
    shield_cost: float = 0.0

    def most_missed(self, loss: float) -> float:
        """The bound that a job with that `loss` keeps."""
        cost = self.privacy_cost + self.shield_cost
        return loss + (COST_FACTOR * cost + COST_SLACK if cost else 0)

    @property
    def missed_in_all(self) -> float | None:
        """The estimate with privacy's cost on top. That cost's check sees all that is missed."""
        cost = self.privacy_cost + self.shield_cost
        return (cost or None) if self.missed_estimate is None else self.missed_estimate + cost


class Privacy(Struct, frozen=True, kw_only=True):
    """What a private job did to the rows, and its differential privacy for one whole row."""

    row_bound: float  # longer rows were scaled down to this length
    bounded_share: float  # of the rows, with noise
    epsilon: float
    delta: float
    mu_squared: float  # which adds up over jobs; see `accountant`
    mass_noise: float | None = None  # for the next night: the deviation of an item's mass, per row
    count_noise: float | None = None  # the same of its count
    distance_bound: float | None = None  # rows further from the centre were then moved towards it
    centre: list[tuple[int, float]] = []  # its columns that are not zero, and their values
    has_far_rows: bool = False  # whether that has visibly changed them
    possible_far_rows: int = 0  # that noise may hide, of which one can outweigh a component
    possible_far_cost: float = 0.0  # the share of the variance that moving so many may have cost
    outside_variance: float | None = None  # for the next night: about the most beyond the spares

    def __str__(self) -> str:
        far = (
            f" Noise may hide up to {self.possible_far_rows:,} rows that lay far beyond the "
            f"distance bound. Clipping those would have cost up to {self.possible_far_cost:.2%} of "
            "the variance. Each site's `farspan status` has its exact figures."
        )
        return (
            f"About {self.bounded_share:.2%} of the rows were longer than {self.row_bound:.3g}, "
            "and were scaled down to that. The result and its cost refer to the clipped rows. "
            f"For one row, this job has epsilon {self.epsilon:,.1f} at delta {self.delta:g}."
        ) + far * bool(self.possible_far_rows)


class Forecast(Struct, frozen=True):
    """What privacy would cost a job, as a share of exact PCA's variance, and that job's epsilon."""

    least_cost: float
    most_cost: float
    epsilon: float

    def __str__(self) -> str:
        costs = dict.fromkeys(f"{cost:.2%}" for cost in (self.least_cost, self.most_cost))
        return (
            f"privacy would cost about {' to '.join(costs)} of the variance, "
            f"at an epsilon of about {self.epsilon:,.1f} for one row"
        )


class Lookout(Struct, frozen=True):
    """What lay outside the directions of a private job of release 0.10.0 or earlier."""

    long: float  # the length from which a row counts as long
    unit: float  # of length
    strip_width: int  # which the probes follow
    squares: bytes  # float32: the mean Gram matrices on the probes, by band of length
    long_squares: float | None = None  # the long rows' mean part, if a few may make a component
    edge: float | None = None  # about the largest variance that a direction outside had then


class Outside(Struct, frozen=True):
    """The largest variances outside a job's components, over that of the last one."""

    sites: dict[str, list[float]]  # each site's part, along directions of its own
    spares: list[float]


class Solution(Struct, frozen=True, kw_only=True):
    """The small part of a job's result. Every site computes the same one, but for `reads`."""

    rows: int
    entries: int
    columns: int
    k: int
    rounds: int
    strip_width: int  # items in each block of the version
    explained_variance: list[float]  # divided by rows - 1
    total_variance: float
    quality: Quality
    arithmetic: str
    drift_radians: list[float] | None = None  # principal angles to the parent version
    rotation: bytes | None = None  # float32 (k, parent's k): scores @ rotation is on its axes
    # float32 W' (the parent's W), over a row with the shares of the total variance that lie along
    # the parent's components. A site keeps only what follows from it.
    overlap: bytes | None = None
    gram: bytes | None = None  # float32 W'W, which is only nearly the identity
    site_rows: dict[str, int] | None = None
    # Without noise, float32 P'[C P, W] for SKETCH_PROBES fixed random directions P. C is the
    # covariance over the total variance.
    sketch: bytes | None = None
    # These three are only set in private versions from before row bounds.
    shortfall: float | None = None
    count_variance: float | None = None
    outside: Outside | None = None
    spare_variances: list[float] | None = None  # under noise, along the version's first spares
    # The most that the variance along the components may have risen, over the parent's first.
    most_drift: float | None = None
    unit: float | None = None  # under an item power, an unchanged row's scores over the parent's
    privacy: Privacy | None = None  # None if no site added noise, and in earlier releases
    secure: bool = False  # whether some site's policy was, so that every sum was masked
    lookout: Lookout | None = None  # these two are only set up to release 0.10.0
    loud: bool = False
    reads: float | None = None  # how often the job went through the largest site's entries

    def __eq__(self, other: object) -> bool:
        """`reads` is no part of the result, since a resumed job repeats some."""
        if not isinstance(other, Solution):
            return NotImplemented
        return astuple(replace(self, reads=None)) == astuple(replace(other, reads=None))

    def with_reads(self, by_site: Mapping[str, float]) -> "Solution":
        """Once the sites have agreed on the result."""
        rows = self.site_rows or {}
        largest = max(sorted(rows), key=rows.__getitem__, default="")
        return replace(self, reads=round(by_site[largest], 1)) if largest in by_site else self

    @property
    def row_bound(self) -> float | None:
        """The result is of the weighted rows scaled down to this length, if any."""
        return self.privacy.row_bound if self.privacy else None


class RoundTimes(Struct, kw_only=True):
    """Where one phase's wall time went at one site.

    `compute_s`, `disk_s` and `local_network_s` are averages over the site's threads or nodes.
    They overlap with each other and with `links_s`, the time spent waiting on other sites.
    """

    name: str
    wall_s: float = 0.0
    compute_s: float = 0.0
    disk_s: float = 0.0
    local_network_s: float = 0.0
    links_s: float = 0.0
    sent_bytes: int = 0
    critical_path_s: dict[str, float] = {}  # `wall_s`, by what the job waited for
    reads: float = 0.0  # of all the site's entries

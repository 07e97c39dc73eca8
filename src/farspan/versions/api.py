"""The types of versions that cross process boundaries."""

from numbers import Integral
from typing import Annotated, Literal

import numpy as np
from msgspec import Meta, Struct, field
from msgspec.structs import force_setattr, replace

from farspan.errors import BadInput
from farspan.parameters import Floats, Parameters
from farspan.specs import (
    MAX_COLUMNS,
    Cut,
    Guarantee,
    ModelSpec,
    Name,
    RoundTimes,
    Solution,
    SolverSettings,
)
from farspan.versions.block import Layout
from farspan.weighting import item_weights

MAX_LOOKUP_ITEMS = 4096
MAX_WAIT_S = 60.0
BINARY = "application/octet-stream"
RENEWAL_HEADER = "Farspan-Renewal"  # on opening a version: succeed only if the lease is logged

VersionNumber = Annotated[int, Meta(ge=0, lt=2**62)]


class StagedBlock(Struct, frozen=True):
    """A block that is fsynced on `nodes`. Its digest is the same at every site."""

    index: int
    digest: str
    nodes: list[str]
    mean_products: list[float]  # this block's share of `Opened.mean_products`
    has_reliability: bool = False


class Settlement(Struct, frozen=True):
    """What a site's admin says of a loss. Nobody else can check it."""

    rows: Literal["reloaded", "lost"]
    by: str
    note: str = ""
    time_us: int = 0
    lost_erasures: bool = False  # the site went on without some, so erased users may be back


class Loss(Struct, frozen=True, kw_only=True):
    """A site was wiped, or went back to a backup. The times are on its own clock.

    Batches and erasures that it acknowledged after `since_us` and before the loss may be gone.
    """

    site: str
    since_us: int  # 0: from its beginning
    found_us: int
    witness: str  # the site that remembered more
    settlement: Settlement | None = None  # until then, the site takes part in no job
    dataset: str = ""  # if it is only of rows of this deleted one; then only that name's jobs stop

    @property
    def went_back(self) -> bool:
        """Whether the whole site did so. Otherwise it has only dropped some rows."""
        return bool(self.since_us or self.witness != self.site)


class Manifest(Struct, frozen=True, kw_only=True):
    """Everything about a version but its blocks.

    The fields up to `catalogue_digest` identify it and never change. The rest is the job's
    account, which is complete only once every site can read the version.
    """

    format: Literal[1, 2] = 1  # the lowest that can read it
    model: ModelSpec
    version: int
    job: str
    settings: SolverSettings
    solution: Solution
    digests: list[str]  # SHA-256 of each block; block i starts at item i * solution.strip_width
    model_id: str = ""  # these two tell them from others of their names; see `specs.new_id`
    dataset_id: str = ""
    catalogue_digest: str | None = None  # of its items' names, if they have any
    cutoff_us: int = 0  # the snapshot's cutoff, from which a version's age counts
    parent: int | None = None
    ancestors: list[tuple[int, int]] = field(default_factory=list)  # runs: first and last number
    warm: bool = False
    drift: float | None = None  # from the parent; see `gate.drift`
    row_changes: dict[str, float] = field(
        default_factory=dict
    )  # by site, as a share of the parent's
    coordinator: str = ""
    cuts: dict[str, Cut] = field(default_factory=dict)  # by site
    kept_previous_cut: list[str] = field(default_factory=list)  # sites whose newer rows are out
    empty_sites: list[str] = field(default_factory=list)  # whose night, by its seal, had no lines
    absent_sites: list[str] = field(default_factory=list)  # members whose rows it lacks
    absent_rows: dict[str, int] = field(default_factory=dict)  # theirs, when last they took part
    losses: list[Loss] = field(default_factory=list)  # of every site, ever
    total_privacy: Guarantee | None = None  # of all jobs on the ledger up to this one, at any site
    retired_sites: list[str] = field(default_factory=list)  # whose rows no longer count
    seconds: float | None = None  # from submission until readable everywhere
    wan_bytes: int | None = None
    link_bytes: dict[str, dict[str, int]] = field(default_factory=dict)  # sender, then receiver
    timeline: dict[str, list[RoundTimes]] = field(default_factory=dict)  # by site

    def __post_init__(self) -> None:
        if any(self.model.weighting.powers) or self.absent_sites:
            force_setattr(self, "format", 2)

    def truncated(self, k: int) -> "Manifest":
        """For the first k components. Figures that hold only for all of them are None."""
        solution, most = self.solution, self.solution.k
        if isinstance(k, bool) or not isinstance(k, Integral) or not 1 <= k <= most:
            raise BadInput(f"k is {k!r}, but must be from 1 to the version's {most} components")
        if k == most:
            return self

        def corner(matrix: bytes | None) -> bytes | None:
            return matrix and np.frombuffer(matrix, "<f4").reshape(most, -1)[:k, :k].tobytes()

        quality = solution.quality
        solution = replace(
            solution,
            k=int(k),
            explained_variance=solution.explained_variance[:k],
            quality=replace(quality, missed_estimate=None, residuals=quality.residuals[:k]),
            rotation=corner(solution.rotation),
            gram=corner(solution.gram),
            **dict.fromkeys(("drift_radians", "overlap", "sketch", "spare_variances")),
        )
        return replace(self, solution=solution)

    def layout(self, has_reliability: bool) -> Layout:
        """The fields of the version's records."""
        return Layout(self.solution.k, self.model.weighting.counts_items, has_reliability)


def figures(manifest: Manifest, block: Parameters) -> dict[str, Floats | None]:
    """Each item's single numbers by their names, for programs that apply a version themselves."""
    weighting = manifest.model.weighting
    if block.idf is None or not weighting.powers[1]:
        return block.vectors
    return block.vectors | {"weight": item_weights(block.idf, manifest.solution.rows, weighting)}


class Opened(Struct, frozen=True):
    """A version, which the site keeps for at least `lease_s` after each read of it."""

    manifest: Manifest
    lease_s: float
    # The mean times each component, then times itself. With these, scoring a row needs only the
    # row's own items.
    mean_products: list[float]
    has_reliability: bool = False  # whether its blocks have format 2


class VersionSummary(Struct, frozen=True, kw_only=True):
    """One line of a model's history at a site."""

    version: int
    job: str
    latest: bool
    cutoff_us: int
    rows: int
    columns: int
    missed_estimate: float | None  # privacy's cost included
    copies: int  # of its least copied block, on nodes that are up
    drift: float | None = None
    most_drift: float | None = None  # as in `Solution`, for one that could not be measured
    held_back: list[str] = []  # why it is not the latest, and no job may start from it
    unaware: list[str] = []  # the sites that have yet to follow an admin's choice of it
    rolled_back: bool = False  # an admin has chosen an earlier one
    parent: int | None = None
    lacks_next: int | None = None  # the newest good version before the next that the site keeps
    absent_sites: list[str] = []  # as in its manifest


class Wish(Struct, frozen=True, forbid_unknown_fields=True):
    """The conditions on a version to open, and how long the node may wait for them."""

    after: int | None = None  # its number is higher
    max_age_s: Annotated[float, Meta(ge=0)] | None = None  # its snapshot's cutoff is no older
    wait_s: Annotated[float, Meta(ge=0, le=MAX_WAIT_S)] = 0.0


class Lookup(Struct, frozen=True, forbid_unknown_fields=True):
    """Asks for items by column index."""

    items: Annotated[
        list[Annotated[int, Meta(ge=0, lt=MAX_COLUMNS)]], Meta(max_length=MAX_LOOKUP_ITEMS)
    ]


class Rollback(Struct, frozen=True, forbid_unknown_fields=True):
    """Makes `to` the latest version, provided that `current` still is at this site."""

    to: VersionNumber
    current: VersionNumber
    everywhere: bool = True


class Choice(Struct, frozen=True, kw_only=True):
    """An admin's word, for every site, that `to` is the best version up to `through`."""

    to: VersionNumber
    job: Name  # that made `to`
    through: VersionNumber  # the highest version that the admin's site knew of
    serial: VersionNumber  # higher than that of the choice that the admin's site had
    by: str  # "admin@site"
    model_id: str = ""
    # What earlier choices said of the versions below `to`. Earlier releases did not tell.
    accepted: tuple[VersionNumber, ...] = ()
    rejected: tuple[VersionNumber, ...] | None = None

    def words(self) -> dict[int, bool]:
        """Whether each version that it speaks of is accepted."""
        rejected = *(self.rejected or ()), *range(self.to + 1, self.through + 1)
        return dict.fromkeys(rejected, False) | dict.fromkeys((*self.accepted, self.to), True)

    @property
    def weight(self) -> tuple[int, int, int, str]:
        """Of two choices, the better informed wins, and failing that, the more cautious."""
        return self.through, self.serial, -self.to, self.by


class LocalChoice(Struct, frozen=True):
    """An admin's word for one site's readers. The other sites only keep it, for that site."""

    choice: Choice  # its serial is a time, so that one from after a restore is the higher
    overrules: tuple[int, int, int, str] | None  # the weight of every site's choice at that time

"""What clients and other services send to the row service, and what they get back."""

import hashlib
from datetime import date, time
from typing import Annotated, Any, NamedTuple, Self

import numpy as np
from msgspec import Meta, Struct, field
from numpy.typing import NDArray

from farspan.errors import BadInput
from farspan.rows.batch import COLUMN_LIMIT, Op
from farspan.rows.holders import MARK
from farspan.rows.texts import MAX_TEXT_BYTES
from farspan.specs import ADDED, MAX_COLUMNS, Name, Spec

ERASE_WITHIN_S = 24 * 3600  # the default deadline for an erased row to leave every disk
MAX_ERASE_WITHIN_S = 30 * 24 * 3600
BUCKETS = 2**18  # a key's bucket is the top 18 bits of its hash, which is `records.hash_texts`
MAX_ITEMS = 2**17  # names in one request
MAX_ITEM_BYTES = 4 * 2**20
PACKED_NAMES = "application/octet-stream"  # the media type of `Texts.encode`
MEANT_HEADER = "Farspan-Dataset"

BatchId = Annotated[str, Meta(pattern=r"\A[A-Za-z0-9][A-Za-z0-9_.:@=+-]{0,199}\Z")]
LOAD_NAME = r"[A-Za-z0-9][A-Za-z0-9_.@=+-]{0,149}"
NO_LINES = "0" * 17  # the `content` of a load without lines
OTHER_ROWS = "had other rows in that batch"  # ends the error for a false repeat of a committed one
OTHER_ORDER = "had other rows, or summed fractions in another order before release 0.9.0"
MAX_WINDOW_DAYS = 3660
LoadName = Annotated[str, Meta(pattern=rf"\A{LOAD_NAME}\Z")]
WindowDays = Annotated[int, Meta(ge=1, le=MAX_WINDOW_DAYS)]
RowId = Annotated[str, Meta(pattern=r"\A[0-9a-f]{16}\Z")]
"""A row key's hash, which stands for the key wherever a record outlives the row."""


class Meant(Struct, frozen=True):
    """Which dataset of a name is meant, and with which items, as a load or a version saw it."""

    id: str
    catalogue_digest: str | None = None  # the dataset may have gained items since

    def header(self) -> str:
        return f"{self.id}:{self.catalogue_digest or ''}"

    @classmethod
    def from_header(cls, header: str) -> "Meant":
        dataset_id, _, digest = header.partition(":")
        return cls(dataset_id, digest or None)


class Dataset(Struct, frozen=True):
    """A dataset's declaration, which is the same at every site."""

    name: Name
    owner: Name  # the site that declared it, and orders its new columns
    columns: Annotated[int, Meta(ge=0, le=MAX_COLUMNS)]
    catalogue_digest: str | None = None  # None: the columns are integer ids. Empty: no items yet.
    window_days: WindowDays | None = None  # a job sees its own day, and this many before it
    generation: Annotated[int, Meta(ge=0)] = 0  # how often the name was deleted before
    id: str = ""  # never used again, and sorts by age; empty if an earlier release declared it

    @property
    def meant(self) -> Meant:
        return Meant(self.id, self.catalogue_digest)

    def check_day(self, day: date | None, op: Op) -> None:
        """Raise BadInput unless a load has a day just if it needs one."""
        if day and op == "erase":
            raise BadInput("an erasure removes its rows from every day, so it has none")
        if day and not self.window_days:
            raise BadInput(
                f"dataset {self.name} was declared without a window (--window-days), "
                "so its loads have no day"
            )
        if self.window_days and not day and op != "erase":
            raise BadInput(
                f"dataset {self.name} keeps the last {self.window_days} days, "
                "so each load must say which day it is of (--day YYYY-MM-DD)"
            )


class Receipt(Struct, frozen=True, gc=False):
    """Proof that a batch is safely stored. A cut includes it if `time_us <= cutoff_us`."""

    dataset: str
    batch_id: str
    op: Op
    index: int  # of its entry in the site log
    time_us: int
    rows: int  # distinct keys
    entries: int  # after summing duplicates and dropping zeros
    digest: str
    erased_by_us: int | None = None  # for an erasure, its deadline
    day: date | None = None
    full_since_us: int | None = None  # if it ends a full load, when that began
    erased_rows: int = 0  # that it left out, since their keys are erased
    sent_digest: str | None = None  # of the batch with those rows
    found: int | None = None  # of an erasure's keys, those that had rows; None if not counted
    load: str | None = None  # the id of the load that it is a part of
    buckets: tuple[int, int] = (0, BUCKETS)  # its keys lie from the first up to the second
    as_of: date | None = None  # of a program's batch, if older exports must leave its rows alone


class AsOf(Struct, frozen=True, array_like=True):
    """When an export was made, in UTC. Without a time of day, it may be any moment of its day."""

    day: date
    at: time | None = None

    def __str__(self) -> str:
        return f"{self.day}T{self.at}" if self.at else str(self.day)

    @property
    def earliest(self) -> tuple[date, time]:
        return self.day, self.at or time.min

    @property
    def latest(self) -> tuple[date, time]:
        return self.day, self.at or time.max

    def precedes(self, other: "AsOf") -> bool:
        return self.latest < other.earliest


Content = Annotated[str, Meta(pattern=r"\A[0-9a-f]{16,40}\Z")]
"""The fingerprint of some lines."""
Checksum = Annotated[str, Meta(pattern=r"\A[0-9a-f]{0,40}\Z")]
"""A second one, which must agree too if both loads have it."""
Bounds = Annotated[
    list[Annotated[int, Meta(ge=0, le=BUCKETS)]], Meta(min_length=1, max_length=BUCKETS + 1)
]
"""The ascending buckets at which the batches begin, and then BUCKETS."""


class LoadSettings(Spec, frozen=True, kw_only=True):
    """Declares a load. Declaring it again finds the same one, and what it still lacks."""

    op: Op
    columns: Annotated[int, Meta(ge=0, le=MAX_COLUMNS)]  # the dataset's, as the loader saw it
    id: LoadName | None = None  # `add` and `correct` need one
    correct: bool = False  # it may take the place of other lines of its id
    full: bool = False  # its commit drops the rows (of its day) that are older than its beginning
    seal: Name | None = None  # the label that its commit seals
    replay: bool = False  # it repeats a load that a restore has lost
    index_base: Annotated[int, Meta(ge=-(2**62), le=2**62)] | None = None  # of tables' item numbers
    # Of a correction: the `index` of its id's newest load (0 if none) before it read its files.
    seen_index: Annotated[int, Meta(ge=0, le=2**62)] | None = None
    # The ids of loads without a checksum that have its `content`, but other batches.
    unlike: Annotated[tuple[LoadName, ...], Meta(max_length=MAX_WINDOW_DAYS + 2), ADDED] = ()
    origin: Annotated[Checksum, ADDED] = ""  # in the entries of 0.10.0; see `legacy.repeats`
    again: Annotated[bool, ADDED] = False  # its lines count even if another load has added them
    may_drop: Annotated[bool, ADDED] = False  # its loader knows that the users it lacks have left


class RowNumbers(Spec, frozen=True, kw_only=True):
    """The keys of a matrix: the prefix, and then each number below `rows`."""

    rows: Annotated[int, Meta(ge=1, le=2**62)]
    prefix: Annotated[str, Meta(max_length=MAX_TEXT_BYTES)] = ""
    # Whether stored rows with these keys are its users'. None: if their export had another date.
    same_users: bool | None = None


class LoadRequest(LoadSettings, frozen=True, kw_only=True):
    """A load of one day, or of a dataset without a window."""

    content: Content
    bounds: Bounds
    checksum: Annotated[Checksum, ADDED] = ""
    day: date | None = None
    as_of: date | None = None  # without a window, the day of its export
    as_of_time: Annotated[Annotated[time, Meta(tz=False)] | None, ADDED] = None  # in UTC
    any_day: bool = False  # it may come after a later export
    numbered: Annotated[RowNumbers | None, ADDED] = None
    # It is one of a series of exports. So it must have a date.
    night: Annotated[bool, ADDED] = False


class DayLines(Spec, frozen=True, kw_only=True):
    day: date
    content: Content
    bounds: Bounds
    checksum: Checksum = ""


class HistoryRequest(LoadSettings, frozen=True, kw_only=True):
    """A load of several days. It has no lines in the other days from `first_day` on."""

    days: Annotated[list[DayLines], Meta(max_length=MAX_WINDOW_DAYS + 2)]
    first_day: date
    any_day: Annotated[bool, ADDED] = False  # it may add to a day after its full load


class Load(Struct, frozen=True, kw_only=True):
    """A load, which is open until it commits. No cut has any of it before, and all of it after."""

    id: str  # the caller's, or else one that the site made up
    ticket: str  # stands for this beginning of it, and is never used again
    op: Op
    content: str  # empty if an earlier release did not record it, or saved only a part
    index: int  # of the entry in the site log by which its latest run began
    columns: int  # entries in later ones are sent as waiting
    day: date | None = None
    as_of: date | None = None
    full: bool = False
    seal: str | None = None
    corrects: bool = False  # it takes the place of other lines of its id
    # Batch n has the keys in the buckets from bounds[n] up to bounds[n + 1]. They start at 0.
    # Empty in listings, and once the batches of a committed load can no longer be sent again.
    bounds: list[int] = []
    missing: list[int] = []  # the batches to send: those not staged, or after the commit, lost
    batches: int = 1
    time_us: int = 0  # the stamp of its commit; this and the counts are 0 while it is open
    rows: int = 0
    entries: int = 0
    erased_rows: int = 0  # that it left out, since their keys are erased
    checksum: str = ""
    row_prefix: str | None = None  # of its keys, if those are a matrix's row numbers
    history: str | None = None  # the id of the history that it is a day of, and commits with
    origin: str = ""  # as in `LoadSettings`
    as_of_time: time | None = None
    since_us: int = 0  # in a trial's answer: a full load would keep the rows from this stamp on
    again: bool = False  # this and the next as it was declared, once it has committed
    any_day: bool = False

    @property
    def exported(self) -> AsOf | None:
        return AsOf(self.as_of, self.as_of_time) if self.as_of else None

    @property
    def committed(self) -> bool:
        return self.time_us > 0

    @property
    def name(self) -> str:
        """The id of all that commits with it."""
        return self.history or self.id

    def has_lines_of(self, other: "Load | LoadRequest") -> bool:
        same = (self.op, self.day, self.content) == (other.op, other.day, other.content)
        return same and len({self.checksum, other.checksum} - {""}) < 2


def id_of_erased(erasure: str, number: int) -> str:
    """The id of one of an erasure's batches."""
    return f"{erasure}:{number}"


def id_of_erasing(erasure: str) -> str:
    """The id of the load that stages a large erasure. It leaves the erasure's own to the loads."""
    return f"erase-{hashlib.sha256(erasure.encode()).hexdigest()[:32]}"


def id_of_empty_night(night: str, adds: bool) -> str:
    """The id of the empty load that stands for a night without files.

    It leaves the night's own id to a late export, and tells that whether to add.
    """
    return f"{night}@{'add' if adds else 'empty'}"


def id_of_day(history: str, day: date | None) -> str:
    return f"{history}@{day}"


class Readmission(Struct, frozen=True):
    """Loads that are dated `from_day` or later may bring some erased keys back."""

    id: str
    from_day: date
    keys: int  # distinct ones
    found: int  # those that were erased; it changes nothing for the others
    time_us: int
    overruled: int = 0  # keys that stay erased, since it repeats a lost one that is older
    unpurged: bool = False  # only additions bring the keys back


class Seal(Struct, frozen=True):
    """A site's word that the load called `label` is complete as of `time_us`."""

    dataset: str
    label: str
    time_us: int


class Erasure(Struct, frozen=True):
    """How far an erasure has come."""

    batch_id: str
    rows: int
    deadline_us: int
    rewritten: bool  # no live file holds the rows
    waiting_for: list[str]  # nodes that have not yet confirmed deleting their old files
    found: int | None = None  # of its keys, those that had rows; None if not counted
    overdue: bool = False  # it is not done, and its deadline has passed

    @property
    def done(self) -> bool:
        return self.rewritten and not self.waiting_for


class Holdings(Struct, frozen=True):
    """What one site stores of a dataset."""

    dataset: Dataset
    batches: int
    last_receipt_index: int  # 0 if there is none
    segments: int
    stored_bytes: int  # of one copy
    short_of_copies: int  # files with too few copies, or in too few zones, on live nodes
    unreadable: int  # files with no copy on a live node
    history_from_us: int  # the earliest cutoff that a new job may ask for
    seals: list[Seal]
    erasures: list[Erasure]
    # Programs' batches to send again for the unreadable files; None if nothing can repair them.
    batches_to_send: list[str] | None = field(default_factory=list)
    days: list[date] = field(default_factory=list)  # that have rows here, if there is a window
    unreadable_days: list[date] = field(default_factory=list)
    lost_awaited: int = 0  # of the unreadable files, those with names of awaited items
    loads_to_send: list[str] = field(default_factory=list)  # to run again, beside those batches
    replaying: bool = False  # the site has lost its past, and has not resumed


class BlockingRow(Struct, frozen=True):
    """A row that made this site refuse a job."""

    job: str
    dataset: str
    row_id: RowId
    reason: str
    time_us: int
    key: str | None = None  # looked up on request; None once the row is erased


class Quarantine(Struct, frozen=True):
    """The record that a row is left out of cuts from `from_us` until `until_us`."""

    row_id: RowId
    by: str
    reason: str
    from_us: int
    until_us: int | None = None
    lifted_by: str | None = None


class Expiry(Spec, frozen=True, kw_only=True):
    """Drops the days up to `through` at once. They must have left the window."""

    through: date


class Width(Spec, frozen=True, kw_only=True):
    """Declares or widens a dataset whose columns are integer ids."""

    columns: Annotated[int, Meta(ge=1, le=MAX_COLUMNS)]


class Items(Spec, frozen=True, kw_only=True):
    """The names of the columns from `first` on."""

    first: Annotated[int, Meta(ge=0, le=MAX_COLUMNS)] = 0
    names: list[str]


class Extension(Spec, frozen=True, kw_only=True):
    """Asks a dataset's owner to append those of the names that it lacks, or to widen it."""

    names: Annotated[list[str], Meta(max_length=MAX_ITEMS)] = field(default_factory=list)
    columns: Annotated[int, Meta(ge=1, le=MAX_COLUMNS)] | None = None
    verbatim: Annotated[bool, ADDED] = False  # spaces around a name make it another


class Lookup(Spec, frozen=True, kw_only=True):
    """Asks for the columns of some names, and the names of some columns."""

    names: Annotated[list[str], Meta(max_length=MAX_ITEMS)] = field(default_factory=list)
    columns: Annotated[list[int], Meta(max_length=MAX_ITEMS)] = field(default_factory=list)
    verbatim: Annotated[bool, ADDED] = False  # spaces around a name make it another


class Found(Struct, frozen=True):
    """The answer to a `Lookup`, in its order."""

    columns: list[int | None]  # None for a name that is not in the catalogue
    names: list[str]


class Names(Spec, frozen=True, kw_only=True):
    """Items of a load that the catalogue lacks."""

    names: Annotated[list[str], Meta(min_length=1, max_length=MAX_ITEMS)]
    holders: Annotated[bytes, ADDED] = b""  # a tag for each, as in `rows.holders`
    verbatim: Annotated[bool, ADDED] = False  # spaces around a name make it another
    # For each, `holders.mark_of` the lines that have it. Without these, only `holders` count.
    marks: Annotated[bytes, ADDED] = b""
    corrects: Annotated[LoadName | None, ADDED] = None  # the load that it takes the place of
    full_days: Annotated[tuple[date | None, ...], ADDED] = ()  # whose rows it drops

    def __post_init__(self) -> None:
        if self.marks and len(self.marks) != MARK.itemsize * len(self.holders):
            raise BadInput(f"there must be a mark of {MARK.itemsize} bytes for each holder")
        if self.holders and len(self.holders) != len(self.names):
            raise BadInput(f"there are {len(self.holders)} holders for {len(self.names)} names")


class Keys(Spec, frozen=True, kw_only=True):
    keys: Annotated[list[str], Meta(max_length=MAX_ITEMS)]
    day: date | None = None  # of the load that has them, or its `as_of`
    replacing: Annotated[bool, ADDED] = False  # that load's op is `replace`


class KeyRange(Spec, frozen=True, kw_only=True):
    """All keys that a load has in some buckets, and the stored rows to compare them with."""

    hashes: Annotated[list[int], Meta(max_length=MAX_ITEMS)]
    buckets: tuple[int, int]  # from the first up to the second
    day: date | None = None
    load: BatchId | None = None  # only the rows that this load has saved
    # Without `load`: only the rows that were saved before this stamp, unless it is 0.
    before_us: Annotated[int, Meta(ge=0, le=2**62), ADDED] = 0

    @classmethod
    def of(cls, load: Load, buckets: tuple[int, int], hashes: list[int], since_us: int) -> Self:
        """To compare with the rows that a full load drops, or that a correction takes back."""
        own = None if load.full else load.id
        return cls(hashes=hashes, buckets=buckets, day=load.day, load=own, before_us=since_us)

    def __post_init__(self) -> None:
        if not 0 <= self.buckets[0] < self.buckets[1] <= BUCKETS:
            raise BadInput(f"the buckets are {self.buckets}; they must ascend from 0 to {BUCKETS}")
        if not all(0 <= each < 2**64 for each in self.hashes):
            raise BadInput("a key's hash must be an unsigned 64-bit integer")


class Lacking(Struct, frozen=True):
    """The answer to a `KeyRange`, in rows."""

    stored: int = 0  # in its buckets and its day
    compared: int = 0  # those of them that its load has saved, or else all
    lacking: int = 0  # those of the compared ones that have other keys
    least_saved: int = 0  # if a file is lost: how many were to be compared in all buckets, at least


class JsonRow(Spec, frozen=True, kw_only=True):
    key: str | int
    columns: list[Annotated[int, Meta(ge=0, lt=COLUMN_LIMIT)]] = field(default_factory=list)
    values: list[float] = field(default_factory=list)


class QuarantineRequest(Spec, frozen=True, kw_only=True):
    """Leaves a row out of later cuts, or with `lift`, lets it back in."""

    key: str
    reason: Annotated[str, Meta(max_length=500)] = ""
    lift: bool = False


class RowShard(NamedTuple):
    """A range of key hashes at one cut, as a CSR matrix in hash order."""

    key_hashes: NDArray[np.uint64]  # (rows,)
    indptr: NDArray[np.int64]  # (rows + 1,)
    indices: NDArray[np.int32]  # ascending in each row
    values: NDArray[Any]  # never zero; float64 only if float32 would lose digits

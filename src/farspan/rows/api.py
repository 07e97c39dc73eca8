"""What clients and other services send to the row service, and what they get back."""

from datetime import date
from typing import Annotated, Any, NamedTuple

import numpy as np
from msgspec import Meta, Struct, field
from numpy.typing import NDArray

from farspan.errors import BadInput
from farspan.rows.batch import COLUMN_LIMIT, Op
from farspan.rows.samples import SENT_LINES
from farspan.specs import MAX_COLUMNS, Name, Spec

ERASE_WITHIN_S = 24 * 3600  # the default deadline for an erased row to leave every disk
MAX_ERASE_WITHIN_S = 30 * 24 * 3600
BUCKETS = 2**18  # of key hashes, in which a load's batches begin and end
MAX_PARTS = 2**16  # of a load, whose hashes it is compared by
KEPT_PARTS = 16
MAX_SOUGHT = (
    1000  # of the smallest earlier additions, whose lines a loader looks for in all of its own
)
MAX_ITEMS = 2**17  # names in one request
MAX_ITEM_BYTES = 4 * 2**20
FULL, UNDO = "full", "undo-"  # after a load's id, in those of the batches that end it
MEANT_HEADER = "Farspan-Dataset"

BatchId = Annotated[str, Meta(pattern=r"\A[A-Za-z0-9][A-Za-z0-9_.:@=+-]{0,199}\Z")]
LOAD_NAME = r"[A-Za-z0-9][A-Za-z0-9_.@=+-]{0,149}"
LoadName = Annotated[str, Meta(pattern=rf"\A{LOAD_NAME}\Z")]
PartHash = Annotated[int, Meta(ge=0, le=2**63 - 1)]  # of one file or table of an addition
WindowDays = Annotated[int, Meta(ge=1, le=3660)]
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
    catalogue_digest: str | None = None  # None: the columns are integer ids, without names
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


def supplement_id(batch_id: str, mends: int) -> str:
    """Of the rows that a batch left out until a day was mended. No client's id has a tilde."""
    return f"{batch_id.replace(':', '~')}~back{mends}"


def origin_id(batch_id: str) -> str:
    """Of the batch that this one supplements, or else its own."""
    origin, _, last = batch_id.rpartition("~")
    return origin.replace("~", ":") if origin and last.startswith("back") else batch_id


class Receipt(Struct, frozen=True):
    """Proof that a batch is on two machines. A cut includes it if `time_us <= cutoff_us`."""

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
    erased_rows: int = 0  # that it left out, since they were erased after its day or first load
    sent_digest: str | None = None  # of the batch with those rows

    @property
    def load_id(self) -> str:
        return self.batch_id.rpartition(":")[0]

    @property
    def load_name(self) -> str:
        """The same for a load and its corrections."""
        return self.load_id.partition(":")[0]


class LoadRequest(Spec, frozen=True, kw_only=True):
    """Asks which load some checked content is, and how to send it."""

    op: Op
    content: Annotated[str, Meta(pattern=r"\A[0-9a-f]{16,40}\Z")]  # whatever the lines' order
    bounds: Annotated[
        list[Annotated[int, Meta(ge=0, le=BUCKETS)]], Meta(min_length=1, max_length=BUCKETS + 1)
    ]
    columns: Annotated[int, Meta(ge=0)]  # the dataset's, as the loader saw it
    day: date | None = None
    as_of: date | None = None  # without a window, the day of its export
    any_day: bool = False  # it may replace the rows of a later export
    name: LoadName | None = None
    correct: bool = False  # it may take the place of other content of that name
    former_id: LoadName | None = None  # that its batches have if the site has no record of it
    parts: Annotated[list[PartHash], Meta(max_length=MAX_PARTS)] = field(default_factory=list)
    heads: Annotated[list[PartHash], Meta(max_length=MAX_PARTS)] = field(default_factory=list)
    sample: Annotated[list[PartHash], Meta(max_length=SENT_LINES)] = field(default_factory=list)
    files: Annotated[list[PartHash], Meta(max_length=MAX_PARTS)] = field(default_factory=list)
    places: Annotated[list[PartHash], Meta(max_length=KEPT_PARTS)] = field(default_factory=list)
    # The `index` of each earlier addition whose lines it has.
    holds: Annotated[list[int], Meta(max_length=MAX_SOUGHT)] = field(default_factory=list)
    index_base: Annotated[int, Meta(ge=-(2**62), le=2**62)] | None = None  # of tables' item numbers
    erased_rows: Annotated[int, Meta(ge=0, le=2**62)] = 0  # whose old lines the loader leaves out
    returning: Annotated[int, Meta(ge=0, le=2**62)] = 0  # the erased users that it brings back


class Intent(Spec, frozen=True, kw_only=True):
    """How a loader means to end its load."""

    full: bool | None = None  # None: it does not say
    seal: Name | None = None
    written_us: int | None = None  # when the last of its files was, if it has no date
    now_us: int | None = None  # by the loader's clock
    run_index: int | None = None  # that its id's newest load had before it read its files
    trial: bool = False  # only find out whether the load would be refused


class Span(Spec, frozen=True, kw_only=True):
    """The times after `after_us`, up to `until_us`, by a loader's clock that now shows `now_us`."""

    after_us: int
    until_us: int
    now_us: int


class Age(Spec, frozen=True, kw_only=True):
    """Of an undated load, as in `Load`. By default, it is newer than every erasure."""

    first_us: int = 2**62
    written_us: int = 2**62
    load: BatchId | None = None  # a recorded one, whose age it is instead


class Progress(Struct):
    """What the site has of a load, however many receipts it has forgotten."""

    unsent: int = BUCKETS  # batches
    saved: bytearray = bytearray()  # a bit for each batch, until all are saved
    rows: int = 0
    entries: int = 0
    erased_rows: int = 0
    first_us: int = 0  # the stamps of its first and its latest batch
    last_us: int = 0
    last_index: int = 0
    dropped: bool = False  # it has ended as a full load
    undone: bool = False  # it has taken back the rows that only the corrected load had
    maybe_undone: bool = False  # earlier releases did not say, so only the rows can tell
    stopped: str | None = None  # why it takes no more batches
    yielded_to: str | None = None  # the load that was to add its files instead
    labels: list[str] = []  # that were sealed after it, beside the load's `seal`
    holds: list[str] = []  # the labels that do not count until it is finished

    def has(self, number: int) -> bool:
        byte = self.saved[number // 8 : number // 8 + 1]
        return not self.unsent or bool(byte and byte[0] >> number % 8 & 1)

    def mark(self, number: int) -> None:
        self.saved += bytes(max(0, number // 8 + 1 - len(self.saved)))
        self.saved[number // 8] |= 1 << number % 8
        self.unsent -= 1
        if not self.unsent:
            self.saved.clear()


class Load(Struct, frozen=True, kw_only=True):
    """How some content is sent, on every run. Its batches are called `id:0`, `id:1` and so on."""

    id: str
    name: str | None
    op: Op
    day: date | None
    content: str
    bounds: list[int]  # the bucket where each batch begins, and where the last one ends
    columns: int  # entries in later ones are sent as waiting
    index: int  # of its entry in the site log
    first_us: int  # the stamp when its content, or the load that it corrects, was first seen
    parts: list[int] = field(default_factory=list)  # a sample of the request's
    sample: list[int] = field(default_factory=list)  # the start of the request's
    files: bytes = b""  # the request's, in 8 bytes each, until later loads need the room
    places: list[int] = field(default_factory=list)
    corrects: bool = False
    unchecked: bool = False  # batches have its ids, and only sending them again compares them
    as_of: date | None = None
    dated: bool = False  # `as_of` was plausible when it was given
    any_day: bool = False
    exported: date | None = None  # the earliest `as_of` of its content, or of what it corrects
    written_us: int | None = None  # when its files were last changed, by the site's clocks
    alone_from_us: int = 0  # a correction would undo any other load's batch from this stamp on
    run_index: int = 0  # of the entry of its latest run
    left_out: int = 0  # the erased users whose old lines its loader left out
    returning: int = 0  # and those that it brought back
    checked_us: int = 2**62  # after this stamp, a batch is of its name only if a load has it
    full: bool | None = None
    seal: str | None = None  # which does not count while this load is half done
    progress: Progress = field(default_factory=Progress)

    @property
    def finished(self) -> bool:
        progress = self.progress
        ended = not self.full and (progress.undone or not self.corrects)
        return not progress.unsent and (ended or progress.dropped)


class Sampled(Struct, frozen=True):
    """An addition's sample. One of very few lines counts only for a load from the same `places`."""

    index: int
    sample: list[int]
    places: list[int]  # from which it was the latest


class Seen(Struct, frozen=True):
    """What a loader is told of an earlier load."""

    id: str
    name: str | None
    content: str
    erased_rows: int
    left_out: int
    returning: int
    run_index: int
    as_of: date | None = None
    full: bool | None = None


class Size(Struct, frozen=True):
    """Of an addition. Entries are counted after summing duplicates."""

    lines: int
    rows: int
    entries: int


class Held(Struct, frozen=True):
    """How many of a batch's distinct entries are stored, of its rows in the slots below `stop`."""

    entries: int
    stop: int


class Additions(Struct, frozen=True):
    """Those that a loader must know of, to find one that it has run before."""

    unfinished: list[Load]
    unrecorded: list[str]  # the ids that releases before 0.2.0 made from their digests
    # The name, day and content of those that 0.2.0 recorded, which have no sample.
    unsampled: list[tuple[str | None, date | None, str]] = field(default_factory=list)
    smallest: list[Sampled] = field(default_factory=list)  # of the day that was asked for
    least_unsampled: Size | None = None  # of that day, no addition without a sample has less
    unmarked: bool = False  # an earlier release added files to that day that the site does not know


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
    day: date | None = None  # lines up to this day do not bring the rows back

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
    # The batches to send again for the unreadable files; None if that cannot repair them.
    batches_to_send: list[str] | None = field(default_factory=list)
    days: list[date] = field(default_factory=list)  # that have rows here, if there is a window
    unreadable_days: list[date] = field(default_factory=list)
    lost_awaited: int = 0  # of the unreadable files, those with names of awaited items
    # The batches to send again, since they left out rows that a mended erasure no longer bars.
    batches_to_repeat: list[str] = field(default_factory=list)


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


class Lookup(Spec, frozen=True, kw_only=True):
    """Asks for the columns of some names, and the names of some columns."""

    names: Annotated[list[str], Meta(max_length=MAX_ITEMS)] = field(default_factory=list)
    columns: Annotated[list[int], Meta(max_length=MAX_ITEMS)] = field(default_factory=list)


class Found(Struct, frozen=True):
    """The answer to a `Lookup`, in its order."""

    columns: list[int | None]  # None for a name that is not in the catalogue
    names: list[str]


class Names(Spec, frozen=True, kw_only=True):
    names: Annotated[list[str], Meta(min_length=1, max_length=MAX_ITEMS)]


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
    values: NDArray[np.floating[Any]]  # never zero; float64 only if float32 would lose digits

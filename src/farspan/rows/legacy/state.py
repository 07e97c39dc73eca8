"""What earlier releases kept of loads and erasures, and what their loaders sent."""

from datetime import date

from msgspec import Struct, field

from farspan.rows.api import BUCKETS, Receipt
from farspan.rows.batch import Op

KEPT_PARTS = 16
FULL, UNDO = "full", "undo-"  # after a load's id, in those of the batches that end it


def load_id_of(receipt: Receipt) -> str:
    return receipt.batch_id.rpartition(":")[0]


def load_name_of(receipt: Receipt) -> str:
    """The same for a load and its corrections."""
    return load_id_of(receipt).partition(":")[0]


def supplement_id(batch_id: str, mends: int) -> str:
    """Of the rows that a batch left out until a day was mended. No client's id has a tilde."""
    return f"{batch_id.replace(':', '~')}~back{mends}"


def origin_id(batch_id: str) -> str:
    """Of the batch that this one supplements, or else its own."""
    origin, _, last = batch_id.rpartition("~")
    return origin.replace("~", ":") if origin and last.startswith("back") else batch_id


class LoadRequest(Struct, frozen=True, kw_only=True):
    op: Op
    content: str
    bounds: list[int]
    columns: int
    day: date | None = None
    as_of: date | None = None
    any_day: bool = False
    name: str | None = None
    correct: bool = False
    former_id: str | None = None  # that its batches have if the site has no record of it
    parts: list[int] = []
    heads: list[int] = []
    sample: list[int] = []
    files: list[int] = []
    places: list[int] = []
    holds: list[int] = []  # the `index` of each earlier addition whose lines it has
    index_base: int | None = None
    erased_rows: int = 0


class Intent(Struct, frozen=True, kw_only=True):
    full: bool | None = None  # None: it does not say
    seal: str | None = None
    written_us: int | None = None  # when the last of its files was, if it has no date
    run_index: int | None = None  # that its id's newest load had before it read its files
    trial: bool = False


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
    checked_us: int = 2**62  # after this stamp, a batch is of its name only if a load has it
    full: bool | None = None
    seal: str | None = None  # which does not count while this load is half done
    progress: Progress = field(default_factory=Progress)

    @property
    def finished(self) -> bool:
        progress = self.progress
        ended = not self.full and (progress.undone or not self.corrects)
        return not progress.unsent and (ended or progress.dropped)


class Erased(Struct, frozen=True, array_like=True):
    """An erasure's keys, or those of them that had rows of a later day. It is kept for good."""

    time_us: int
    day: date | None  # the last one that it covers
    marks: bytes  # of its keys
    batch_id: str = ""
    backdated: bool = False  # so exports after `day` are new, even if the site has seen them
    first_us: int = 0  # its receipt's stamp, if the marks came later
    asked_us: int = 0  # by the site's clocks; the start of `day` if only that is known
    took_from: tuple[int, ...] = ()  # the stamps of earlier ones whose marks it now holds
    mended_us: int = 0  # lines that it bars may have come in up to this stamp


class Write(Struct, frozen=True, array_like=True):
    batch_id: str
    time_us: int


class Written(Struct):
    """Who has put rows into one day, or into a dataset without days."""

    writes: list[Write] = []  # the last of each of the latest loads, oldest first
    earlier: Write | None = None  # the last of all others
    added_us: int = 0  # the last `add`
    full_since_us: int = 0  # the start of the latest full load that has ended
    full_from_us: int = 0  # and of the latest one at all


class FormerRemains(Struct, kw_only=True, omit_defaults=True):
    """The part of `Remains` that the upgrade empties."""

    erased: list[Erased] = []  # oldest first
    first_seen: dict[str, int] = {}  # by content, of the loads of a copy that this site dropped
    first_sent: dict[int, bytearray] = {}  # of its other batches, in the form of `forgotten`


class FormerLedger(FormerRemains, Struct, kw_only=True):
    """The part of `Ledger` that the upgrade empties, or leaves for its later steps."""

    loads: dict[str, Load] = {}  # by id, oldest first
    resumed: dict[str, int] = {}  # by id, when loads began that an earlier release did not record
    tracked: bool = False  # the loads' progress and the next two fields are kept up
    written: dict[int, Written] = {}  # by the day's ordinal, or 0
    correctable: tuple[str, int] | None = None  # the last writer, and the stamp before it began
    unsealed: list[str] = []  # labels whose load is half done
    mends: int = 0  # how often the day of an erasure was mended
    lifted: dict[str, list[int]] = {}  # by batch: the stamps of erasures that no longer bar it
    half_done: dict[str, str] = {}  # by id, the content of the loads that the upgrade interrupted
    rerun_as: dict[str, str] = {}  # the ids of those, by the other ids that their reruns had

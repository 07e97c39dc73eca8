"""What the nodes of a site store and send to agree on a log."""

from functools import cached_property
from typing import Literal

from msgspec import Struct

from farspan.placement import MIN_COPIES, Placement

FORMAT = 1  # of these types, on disk and on the wire
SLOW_BYTES_PER_S = 10e6


class Roster(Struct, frozen=True, array_like=True, dict=True):
    """Who belongs to the site and who votes. It takes effect as soon as it is in a node's log.

    A keeper is one run of a node's process. After a restart the node is a stranger that must be
    voted in again, so no vote or acknowledgement ever rests on a disk that may be old or empty.
    """

    addresses: dict[str, str]
    keepers: dict[str, int]  # node -> incarnation
    draining: frozenset[str] = frozenset()
    forced: bool = False  # written by an operator's recovery, which overrides earlier rosters
    eras: tuple[int, ...] = ()  # a random number for each of the site's last restarts
    zones: dict[str, str] = {}  # node -> its zone, if it has one
    copies: int = MIN_COPIES

    @cached_property
    def placement(self) -> Placement:
        return Placement(frozenset(self.addresses) - self.draining, self.zones, self.copies)

    @property
    def quorum(self) -> int:
        return len(self.keepers) // 2 + 1


class Record(Struct, frozen=True, array_like=True):
    """One log entry: a table's command, or a new roster, or neither at the start of a term."""

    term: int
    time_us: int
    table: str = ""
    command: bytes = b""
    roster: Roster | None = None
    attempt: bytes = b""  # where 0.3.0 kept it; see `machine.ATTEMPTED`


class Checkpoint(Struct, frozen=True, array_like=True):
    """The state after entry `index`, which stands in for the log up to there."""

    index: int
    last: Record  # entry `index` without its command, and with the roster then in force
    tables: dict[str, bytes]

    @property
    def transfer_s(self) -> float:
        """The most that its size should add to a call."""
        return sum(map(len, self.tables.values())) / SLOW_BYTES_PER_S


class LogMessage(Struct, frozen=True, array_like=True, tag=True):
    sender: str
    incarnation: int
    term: int


class Poll(LogMessage, frozen=True):
    """Would you vote for me? Asking changes nobody's term, so a lone node disturbs no one."""

    nonce: int
    position: tuple[int, int]  # the last entry's term and index
    forced: bool


class PollReply(LogMessage, frozen=True):
    nonce: int
    verdict: Literal["yes", "have_leader", "have_more"]
    empty: bool
    now_us: int = 0  # by its wall clock
    keepers: dict[str, int] | None = None  # of its roster, if this run of its process is one
    era: int | None = None  # the last that it knows to be committed


class AskVote(LogMessage, frozen=True):
    position: tuple[int, int]


class Vote(LogMessage, frozen=True):
    pass


class Append(LogMessage, frozen=True):
    """Entries that follow `after`. Without any, it is a heartbeat."""

    beat: int
    after: tuple[int, int]  # term and index
    records: list[Record]
    commit: int
    last: int
    live: dict[str, int]  # node -> incarnation


class Install(LogMessage, frozen=True):
    beat: int
    checkpoint: Checkpoint


class Ack(LogMessage, frozen=True):
    beat: int
    saved: int  # the log agrees with the leader's up to here, and is on disk
    resend_from: int | None = None  # 0 asks for a checkpoint
    failing: bool = False  # its disk takes no writes


class TakeOver(LogMessage, frozen=True):
    """The leader asks a keeper to stand for election now."""


AnyMessage = Poll | PollReply | AskVote | Vote | Append | Install | Ack | TakeOver


class AddNode(Struct, frozen=True, tag=True):
    node: str
    address: str


class DrainNode(Struct, frozen=True, tag=True):
    node: str
    draining: bool


class RemoveNode(Struct, frozen=True, tag=True):
    node: str


class SetZone(Struct, frozen=True, tag=True):
    node: str
    zone: str | None


class SetCopies(Struct, frozen=True, tag=True):
    copies: int


Change = AddNode | DrainNode | RemoveNode | SetZone | SetCopies

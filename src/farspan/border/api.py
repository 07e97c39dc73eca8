"""What the border tells its callers: link measurements and the audit ledger's records."""

import enum
import math
from typing import Literal, NamedTuple

from msgspec import Struct

RESERVE_BYTES = 128 * 2**10
"""What a site may spend on a job's calls beyond its allowance. A larger reserve is for its end."""


class Purpose(enum.IntEnum):
    """What bytes are for. Each may draw further on a job's reserve than the one before."""

    MESSAGES = 0  # and other bulk: none of the reserve. It waits for a higher allowance.
    UPKEEP = 1
    CALLS = 2
    ENDING = 3


class LinkState(Struct, frozen=True, kw_only=True):
    """The link to one other site, as last measured. None means not measured yet."""

    reachable: bool | None = None
    gateway: str | None = None
    via: list[str] = []  # the sites that relay it, while it is cut or thin
    round_trip_s: float | None = None
    bytes_per_s: float | None = None  # from that site to this one
    rough: bool = False  # whether that speed is from short bursts, and may be far too low
    clock_offset_s: float | None = None  # that site's clock minus this one's
    silent_s: float = 0.0  # how long an answer has been overdue
    problem: str | None = None  # why the last attempt to connect failed
    background_bytes: int = 0  # sent towards that site today, by UTC, outside jobs


Outage = tuple[float, float]  # when a link last had no working connection: from, until (monotonic)
NO_OUTAGE: Outage = (-math.inf, -math.inf)


class Delivery(NamedTuple):
    """How a message came from another site."""

    ready_at: float  # when its author could send it, on this node's monotonic clock
    round_trip_s: float
    outage: Outage = NO_OUTAGE


class Crossing(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One line of the audit ledger."""

    time_us: int
    direction: Literal["out", "in", "relayed", "lost"]  # the last marks a gap, and is not stored
    peer: str
    kind: str  # a message kind, "call:METHOD", "answer:METHOD", or the border's own upkeep
    bytes: int  # on the wire, with framing and TLS; what leaves counts once for each hop
    job: str | None = None
    submitter: str | None = None
    round: int | None = None
    part: int | None = None
    sha256: str | None = None  # of the payload; upkeep has none
    via: str | None = None  # the site that relayed it


class Total(Struct, kw_only=True):
    """The ledger's sum for one job, peer, kind and direction."""

    job: str | None
    submitter: str | None = None
    peer: str
    kind: str
    direction: str
    crossings: int = 0
    bytes: int = 0


class TapSetting(Struct, frozen=True):
    """Whether the site keeps the payloads that it sends, for inspection."""

    on: bool


LEDGER_HEADER = b'{"farspan_ledger":2}\n'
"""The first line of each segment of the ledger. Every other line is a `Crossing`."""

READABLE_LEDGER_HEADERS = (b'{"farspan_ledger":1}\n', LEDGER_HEADER)  # 1 had no relays


def second_hop(relay: str, target: str) -> str:
    """The key of a relayed hop in a site's sent bytes. The key of a first hop is its receiver."""
    return f"{relay}>{target}"


def ends_of_hop(site: str, hop: str) -> tuple[str, str]:
    """The sender and the receiver of a hop that `site` paid for."""
    relay, _, target = hop.rpartition(">")
    return relay or site, target

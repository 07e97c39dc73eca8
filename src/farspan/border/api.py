"""What the border tells its callers: link measurements and the audit ledger's records."""

from typing import Literal

from msgspec import Struct

RESERVE_BYTES = 128 * 2**10
"""What a site may spend on a job's control calls beyond its allowance, unless told otherwise."""


class LinkState(Struct, frozen=True, kw_only=True):
    """The link to one other site, as last measured. None means not measured yet."""

    reachable: bool | None = None
    gateway: str | None = None
    round_trip_s: float | None = None
    bytes_per_s: float | None = None  # from that site to this one
    clock_offset_s: float | None = None  # that site's clock minus this one's
    silent_s: float = 0.0  # how long an answer has been overdue
    problem: str | None = None  # why the last attempt to connect failed


class Crossing(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """One line of the audit ledger."""

    time_us: int
    direction: Literal["out", "in"]
    peer: str
    kind: str  # a message kind, "call:METHOD", "answer:METHOD", or the border's own upkeep
    bytes: int  # on the wire, with framing and TLS
    job: str | None = None
    submitter: str | None = None
    round: int | None = None
    part: int | None = None
    sha256: str | None = None  # of the payload; upkeep has none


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


LEDGER_HEADER = b'{"farspan_ledger":1}\n'
"""The first line of each segment of the ledger. Every other line is a `Crossing`."""

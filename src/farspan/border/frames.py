"""The border's wire format, with no I/O: packets, the frames that carry them, and their cost.

A packet is a small typed head and an opaque payload. One that fits in a frame travels in the
urgent lane. A larger one is cut into frames in the bulk lane, and urgent frames pass between them.
"""

import struct
from collections.abc import Iterator
from typing import Annotated, Any, Generic, NamedTuple, TypeVar

import msgspec
from msgspec import Meta, Struct

from farspan.border.api import Purpose
from farspan.border.messages import CROSSING_KINDS, MAX_MESSAGE_BYTES, Number
from farspan.errors import BadInput
from farspan.specs import Name

PROTOCOL = "farspan-border/9"
OTHER_PROTOCOL = "this border speaks"  # begins a refusal, which other releases recognise by it

HEADER = struct.Struct("<BHHH")  # flags, number, bytes of the head, bytes of the whole body
NUMBERS = 2**16  # frames are counted in each direction, modulo this
BULK = 1  # the lane
LAST = 2  # the packet ends with this frame
MORE = 4  # the next frame was already queued, so its arrival time measures the link
NARROW = 8  # the sender is held up by TCP's buffers, and not by the link

TLS_RECORD_BYTES = 2**14
TLS_RECORD_OVERHEAD_BYTES = 22  # TLS 1.3: header, content type and tag
BODY_BYTES = 4 * TLS_RECORD_BYTES - HEADER.size
MAX_NAMES_PER_WANT = 2048
STAMP_US, STAMPS = 5000, 2**16  # a short time stamp repeats after five minutes

Count = Annotated[int, Meta(ge=0)]
Stamp = Annotated[int, Meta(ge=0, lt=STAMPS)]
Text = Annotated[str, Meta(max_length=4096)]
Head = TypeVar("Head")


class Packet(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The head of a packet. A ticket ties a reply to its request, within one connection."""


class Run(Struct, frozen=True, array_like=True):
    """The messages of one kind and round."""

    kind: Annotated[int, Meta(ge=0, lt=len(CROSSING_KINDS))]
    round: Number
    parts: list[Number]


class Want(Packet, frozen=True, tag=0):
    """Send these messages once they are offered. Their tickets count up from `ticket`."""

    ticket: Count
    job: Name
    runs: list[Run]


class Have(Packet, frozen=True, tag=8):
    """A broken connection has brought the first bytes of the message that this ticket will want."""

    ticket: Count
    size_bytes: Count
    digest: Annotated[bytes, Meta(max_length=32)]


class Forget(Packet, frozen=True, tag=1):
    """The job is over, and so are its wants."""

    job: Name


class Call(Packet, frozen=True, tag=2):
    ticket: Count
    method: Text
    job: Name | None
    timeout_s: Annotated[float, Meta(ge=0, le=1e9)] | None
    purpose: Purpose = Purpose.CALLS  # of the answer
    setbacks: Count = 0  # that the calling site knows of itself; see `jobs.replaced`


class Ping(Packet, frozen=True, tag=3):
    pass


class Data(Packet, frozen=True, tag=4):
    ticket: Count
    ready: Stamp  # when the message was both offered and wanted


class Rest(Data, frozen=True, tag=9):
    """The message without the bytes that the asking end said it has."""


class Answer(Packet, frozen=True, tag=5):
    """With `failed`, the payload is a `Failure`."""

    ticket: Count
    failed: bool


class Pong(Packet, frozen=True, tag=6):
    now_us: Annotated[int, Meta(ge=0, lt=2**62)]


class Dropped(Packet, frozen=True, tag=7):
    """These connections of mine are closed, though a cut link may hide that from you."""

    numbers: list[Count]


Request = Want | Have | Forget | Call | Ping | Dropped
Reply = Data | Rest | Answer | Pong

_encode = msgspec.msgpack.Encoder().encode


class Frame(NamedTuple):
    flags: int
    head: bytes
    payload: memoryview

    def encode(self, number: int, more: bool, narrow: bool = False) -> bytes:
        size = len(self.head) + len(self.payload)
        header = HEADER.pack(
            self.flags | MORE * more | NARROW * narrow, number, len(self.head), size
        )
        return b"".join((header, self.head, self.payload))

    @property
    def wire_bytes(self) -> int:
        return _wire_bytes(len(self.head) + len(self.payload))


def split(packet: Packet, payload: bytes | memoryview = b"") -> Iterator[Frame]:
    head, view = _encode(packet), memoryview(payload)
    lane = BULK if len(head) + len(view) > BODY_BYTES else 0
    while head or view:
        room = BODY_BYTES - len(head)
        yield Frame(lane | (LAST if len(view) <= room else 0), head, view[:room])
        head, view = b"", view[room:]


def wire_bytes(packet: Packet, payload_bytes: int = 0) -> int:
    """Exactly what TCP carries for a packet, given that each frame is one write to TLS."""
    return _wire_bytes(len(_encode(packet)) + payload_bytes)


def _wire_bytes(body: int) -> int:
    framed = body + HEADER.size * -(-body // BODY_BYTES)
    return framed + TLS_RECORD_OVERHEAD_BYTES * -(-framed // TLS_RECORD_BYTES)


def stamp(time_us: int) -> int:
    return round(time_us / STAMP_US) % STAMPS


def age_s(stamped: int, now_us: int) -> float:
    """The time since a stamp, on its author's clock. That may be judged a little early."""
    early = STAMPS // 64
    ticks = (now_us / STAMP_US - stamped + early) % STAMPS - early
    return max(ticks, 0) * STAMP_US / 1e6


def decode(payload: bytes | memoryview, kind: Any) -> Any:
    """Decode and check what another site sent."""
    try:
        return msgspec.msgpack.decode(payload, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise BadInput(f"malformed packet: {error}") from error


class Assembler(Generic[Head]):
    """Checks frames and puts packets together. It holds at most one unfinished packet."""

    def __init__(self, heads: Any, max_bytes: int = MAX_MESSAGE_BYTES) -> None:
        self._heads = heads
        self._max_bytes = max_bytes
        self._head: Head | None = None
        self._chunks: list[memoryview] = []
        self._size = 0

    def unfinished(self) -> tuple[Head | None, list[memoryview]]:
        return self._head, self._chunks

    def add(self, flags: int, head_bytes: int, body: bytes) -> tuple[Head, list[memoryview]] | None:
        """Take one frame, and return the packet that it completes, with its payload in pieces."""
        if flags & ~(BULK | LAST | MORE | NARROW) or not flags & (BULK | LAST):
            raise BadInput(f"a frame has the flags {flags:#x}")
        if head_bytes > len(body) or len(body) > BODY_BYTES:
            raise BadInput(
                f"a frame of {len(body)} bytes has a head of {head_bytes}; "
                f"the limit of both is {BODY_BYTES}"
            )
        if not flags & LAST and len(body) != BODY_BYTES:
            raise BadInput(f"an inner frame has {len(body)} bytes instead of {BODY_BYTES}")
        view = memoryview(body)
        if not flags & BULK:
            return decode(view[:head_bytes], self._heads), [view[head_bytes:]]
        if self._head is None:
            self._head = decode(view[:head_bytes], self._heads)
        elif head_bytes:
            raise BadInput("a packet began before the last one ended")
        self._size += len(body) - head_bytes
        if self._size > self._max_bytes:
            raise BadInput(f"a packet has more than the limit of {self._max_bytes} bytes")
        self._chunks.append(view[head_bytes:])
        if not flags & LAST:
            return None
        assert self._head is not None
        whole = self._head, self._chunks
        self._head, self._chunks, self._size = None, [], 0
        return whole

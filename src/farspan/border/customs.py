"""The steps before any bytes leave, in their order: pay the meter, write the ledger, then send."""

from collections.abc import Sequence
from typing import Any, Literal, NamedTuple

from farspan.border.api import Crossing
from farspan.border.channel import Channel
from farspan.border.frames import Packet, wire_bytes
from farspan.border.ledger import Ledger
from farspan.border.messages import MessageName
from farspan.border.meter import Meter, Purpose
from farspan.border.store import Message
from farspan.border.tap import Tap
from farspan.failpoints import failpoint
from farspan.sitelog.host import Host


class Parcel(NamedTuple):
    """A packet with a payload. `label` is a message's name, or the ledger's kind for a call."""

    packet: Packet
    message: Message
    label: MessageName | str

    @property
    def wire_bytes(self) -> int:
        return wire_bytes(self.packet, len(self.message.payload))


class Customs:
    """Clears the traffic with one other site."""

    def __init__(self, host: Host, ledger: Ledger, tap: Tap, peer: str) -> None:
        self.peer = peer
        self._host = host
        self._ledger = ledger
        self._tap = tap

    async def send(
        self, channel: Channel[Any], meter: Meter, purpose: Purpose, parcels: Sequence[Parcel]
    ) -> None:
        def refund(size_bytes: int) -> None:
            meter.adjust(self.peer, -size_bytes)
            self.note_upkeep(meter, "unsent", -size_bytes)

        size_bytes = sum(parcel.wire_bytes for parcel in parcels)
        await meter.spend(self.peer, size_bytes, purpose)
        try:
            await self._ledger.record([self._line(meter, "out", parcel) for parcel in parcels])
            await self._tap.keep([parcel.message for parcel in parcels])
            failpoint("border.before_send")
        except BaseException:
            refund(size_bytes)
            raise
        in_turn = purpose is Purpose.MESSAGES
        for packet, message, _ in parcels:
            channel.send(packet, message.payload, in_turn=in_turn, refund=refund)
        failpoint("border.after_send")

    async def send_upkeep(
        self, channel: Channel[Any], meter: Meter, purpose: Purpose, packet: Packet, extra: int = 0
    ) -> None:
        """Send a packet with no payload, and pay `extra` bytes for its reply."""
        size_bytes = wire_bytes(packet) + extra
        await meter.spend(self.peer, size_bytes, purpose)
        self.note_upkeep(meter, type(packet).__name__.lower(), size_bytes)
        channel.send(packet)

    def note_upkeep(self, meter: Meter, kind: str, size_bytes: int) -> None:
        self._ledger.note(self._crossing(meter, "out", kind=kind, bytes=size_bytes))

    def note_arrival(self, meter: Meter, parcel: Parcel) -> None:
        meter.receive(self.peer, parcel.wire_bytes)
        self._ledger.note(self._line(meter, "in", parcel))

    def _line(self, meter: Meter, direction: Literal["out", "in"], parcel: Parcel) -> Crossing:
        label = parcel.label
        what: dict[str, Any] = {"bytes": parcel.wire_bytes, "sha256": parcel.message.digest.hex()}
        if isinstance(label, str):
            return self._crossing(meter, direction, kind=label, **what)
        what |= {"kind": label.kind, "round": label.round, "part": label.part}
        return self._crossing(meter, direction, **what)

    def _crossing(self, meter: Meter, direction: Literal["out", "in"], **what: Any) -> Crossing:
        return Crossing(
            time_us=self._host.now_us(),
            direction=direction,
            peer=self.peer,
            job=meter.job,
            submitter=meter.submitter,
            **what,
        )

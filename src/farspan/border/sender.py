"""The steps before any bytes leave, in their order: pay the meter, write the ledger, then send."""

from collections.abc import Sequence
from typing import Any, Literal, NamedTuple

from farspan.border.api import Crossing, Purpose, second_hop
from farspan.border.channel import Channel
from farspan.border.frames import Have, Packet, Want, wire_bytes
from farspan.border.ledger import Ledger
from farspan.border.messages import MessageName
from farspan.border.meter import Meter
from farspan.border.store import Message
from farspan.border.tap import Tap
from farspan.errors import Unavailable
from farspan.failpoints import failpoint
from farspan.sitelog.host import Host


class Transfer(NamedTuple):
    """A packet with a payload. `label` is a message's name, or the ledger's kind for a call."""

    packet: Packet
    message: Message
    label: MessageName | str
    skipped_bytes: int = 0  # its first ones, which the other end has

    @property
    def wire_bytes(self) -> int:
        return wire_bytes(self.packet, len(self.message.payload) - self.skipped_bytes)


class Sender:
    """Meters and records the traffic with one other site, directly or through the site `via`."""

    def __init__(
        self, host: Host, ledger: Ledger, tap: Tap, peer: str, via: str | None = None
    ) -> None:
        self.peer = peer
        self.via = via
        self.hops = (via, second_hop(via, peer)) if via else (peer,)
        self._host = host
        self._ledger = ledger
        self._tap = tap

    def through(self, via: str | None) -> "Sender":
        return Sender(self._host, self._ledger, self._tap, self.peer, via)

    async def send(
        self, channel: Channel[Any], meter: Meter, purpose: Purpose, transfers: Sequence[Transfer]
    ) -> None:
        def refund(size_bytes: int) -> None:
            meter.adjust(self.hops, -size_bytes)
            self.note_upkeep(meter, "unsent", -size_bytes)

        if not channel.trusted():
            raise Unavailable(f"closed the connection to site {self.peer}: its key is not trusted")
        size_bytes = sum(transfer.wire_bytes for transfer in transfers)
        await meter.spend(self.hops, size_bytes, purpose)
        try:
            await self._ledger.record(
                [self._line(meter, "out", transfer) for transfer in transfers]
            )
            await self._tap.keep([transfer.message for transfer in transfers])
            failpoint("border.before_send")
        except BaseException:
            refund(size_bytes)
            raise
        in_turn = purpose is Purpose.MESSAGES
        for packet, message, _, skipped_bytes in transfers:
            channel.send(
                packet, memoryview(message.payload)[skipped_bytes:], in_turn=in_turn, refund=refund
            )
        failpoint("border.after_send")

    async def send_upkeep(
        self, channel: Channel[Any], meter: Meter, purpose: Purpose, packet: Packet, extra: int = 0
    ) -> None:
        """Send a packet with no payload, and pay `extra` bytes for its reply."""
        size_bytes = wire_bytes(packet) + extra
        await meter.spend(self.hops, size_bytes, purpose)
        kind = Want if isinstance(packet, Have) else type(packet)
        self.note_upkeep(meter, kind.__name__.lower(), size_bytes)
        channel.send(packet)

    def note_upkeep(self, meter: Meter, kind: str, size_bytes: int) -> None:
        self._ledger.note(self._crossing(meter, "out", size_bytes, kind=kind))

    def note_arrival(self, meter: Meter, transfer: Transfer) -> None:
        meter.receive(self.peer, transfer.wire_bytes)
        self._ledger.note(self._line(meter, "in", transfer))

    def _line(self, meter: Meter, direction: Literal["out", "in"], transfer: Transfer) -> Crossing:
        label = transfer.label
        what: dict[str, Any] = {"sha256": transfer.message.digest.hex()}
        if isinstance(label, str):
            return self._crossing(meter, direction, transfer.wire_bytes, kind=label, **what)
        what |= {"kind": label.kind, "round": label.round, "part": label.part}
        return self._crossing(meter, direction, transfer.wire_bytes, **what)

    def _crossing(
        self, meter: Meter, direction: Literal["out", "in"], hop_bytes: int, **what: Any
    ) -> Crossing:
        return Crossing(
            time_us=self._host.clock.now_us(),
            direction=direction,
            peer=self.peer,
            job=meter.job,
            submitter=meter.submitter or None,
            bytes=hop_bytes * (len(self.hops) if direction == "out" else 1),
            via=self.via,
            **what,
        )

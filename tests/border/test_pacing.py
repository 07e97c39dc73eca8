"""A stream's pace is held near the link's speed, and only once the link has been overrun."""

import asyncio
import socket

import pytest
import uvloop

from farspan.border import pacing
from farspan.border.pacing import LOOK_S, UNLIMITED, Pace, Pacer, Reading
from farspan.border.streams import Streams
from farspan.transport.sockets import has_bbr

SPEED, TRIP_S = 6e6, 0.25
IDLE = Reading(0.0, 0, 0, 0, 0, 0.0, TRIP_S, searching=True, held=False)
needs_bbr = pytest.mark.skipif(not has_bbr(), reason="this host has no BBR")


class Stream:
    def __init__(self):
        self.pace, self.now = Pace(), IDLE

    def carry(self, speed, seconds, in_flight=1000, lost=0, queue_s=0.0):
        """Returns the limit at the end."""
        for _ in range(round(seconds / LOOK_S)):
            at_s, delivered = self.now.at_s + LOOK_S, self.now.delivered_bytes + speed * LOOK_S
            state = {"in_flight": in_flight, "lost": lost, "queue_s": queue_s}
            self.now = IDLE._replace(at_s=at_s, delivered_bytes=delivered, **state)
            self.pace.note(self.now)
        return self.pace.limit()

    def overrun(self):
        self.carry(SPEED, 0.5)
        return self.carry(SPEED, 0.3, lost=400, queue_s=0.05)


@pytest.mark.parametrize(
    "trouble", [{"lost": 30}, {"queue_s": 0.08}, {"in_flight": 20, "lost": 15, "queue_s": 1}]
)
def test_chance_losses_and_jitter_set_no_limit(trouble):
    assert Stream().carry(SPEED / 20, 3, **trouble) == UNLIMITED


@pytest.mark.parametrize("trouble", [{"lost": 400}, {"queue_s": 0.2}])
def test_an_overrun_link_is_paced_at_its_speed_through_any_short_bursts(trouble):
    stream = Stream()
    stream.carry(SPEED, 0.5)
    assert SPEED < (limit := stream.carry(SPEED, 0.3, **trouble)) < 1.1 * SPEED
    assert stream.carry(SPEED / 50, 30, in_flight=80) == limit


def test_bunched_acknowledgements_do_not_raise_the_limit():
    stream = Stream()
    limit = stream.overrun()
    stream.carry(SPEED, 0.3, queue_s=0.1)
    stream.carry(6 * SPEED, LOOK_S)  # that queue's worth at once
    assert stream.carry(SPEED, 1) == pytest.approx(limit, rel=0.01)


def test_the_limit_follows_a_link_that_becomes_faster_or_slower():
    stream = Stream()
    limit = stream.overrun()
    for _ in range(8):
        limit = stream.carry(min(limit, 4 * SPEED), TRIP_S)
    assert limit > 4 * SPEED
    assert SPEED / 2 < stream.carry(SPEED / 2, 3, lost=400) < 0.55 * SPEED


@pytest.fixture
def sender():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as near,
        listener.accept()[0] as far,
    ):
        pacer = Pacer(near)
        near.sendall(bytes(10_000))
        far.recv(10_000, socket.MSG_WAITALL)
        far.sendall(b"done")  # which acknowledges all
        near.recv(4)
        yield near, pacer


def limit_of(sock):
    return sock.getsockopt(socket.SOL_SOCKET, pacing.SO_MAX_PACING_RATE) % 2**32


@needs_bbr
def test_a_burst_begins_a_new_search_under_the_limit(sender, monkeypatch):
    sock, pacer = sender
    now = pacing.read(sock)
    assert (now.unsent_bytes, now.in_flight, now.lost, now.held) == (0, 0, 0, False)
    assert now.delivered_bytes >= 10_000 and 0 < now.least_round_trip_s < 1
    estimate = sock.getsockopt(socket.IPPROTO_TCP, pacing.TCP_CC_INFO, 8)
    monkeypatch.setattr(pacing, "SHORTEST_TRIP_S", 0)
    monkeypatch.setattr(Pace, "limit", lambda _: 123_456)
    pacer.begin_burst()
    assert limit_of(sock) == 123_456
    assert sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 3) == b"bbr"
    assert sock.getsockopt(socket.IPPROTO_TCP, pacing.TCP_CC_INFO, 8) == bytes(8) != estimate


@needs_bbr
def test_a_short_link_is_left_alone(sender, monkeypatch):
    sock, pacer = sender
    monkeypatch.setattr(pacing, "SHORTEST_TRIP_S", 60)
    monkeypatch.setattr(Pace, "limit", lambda _: 123_456)
    pacer.begin_burst()
    assert limit_of(sock) == UNLIMITED


def test_a_stream_that_has_closed_raises_nothing(monkeypatch):
    async def scenario():
        near, far = socket.socketpair()
        with far:
            reader, writer = await asyncio.open_connection(sock=near)
            with monkeypatch.context() as patch:
                patch.setattr(pacing, "tune_for_distance", lambda _: True)
                pacer = Pacer(writer.get_extra_info("socket"))
            writer.close()
            await writer.wait_closed()
        pacer.begin_burst()
        streams = Streams(lambda _: None, lambda: None)
        streams.add(reader, writer)
        assert not streams.narrow()
        streams.close()

    uvloop.run(scenario())

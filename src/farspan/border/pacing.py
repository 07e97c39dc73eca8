"""Lets each burst of a long TCP stream start at the link's speed, and no faster.

A job sends in bursts, and BBR alone misjudges them in two ways. A short burst passes for a slow
link, and the next long one then crawls. Or BBR never ends its search for the speed, and sends at
three times that into a queue that loses a fifth of the packets. So each burst begins a new search,
which is held near any speed that has overrun the link. Once it ends, BBR is left to itself.
"""

import asyncio
import contextlib
import math
import socket
import struct
from collections import deque
from time import monotonic
from typing import NamedTuple

from farspan.transport.sockets import CLOSED_ERRORS, tune_for_distance

SO_MAX_PACING_RATE, TCP_CC_INFO = 47, 26  # Linux has them, and Python has no names for them
UNLIMITED = 2**32 - 1

SHORTEST_TRIP_S = 0.01  # under it, BBR mends a wrong guess at once
LOOK_S = 0.02
WINDOW_TRIPS, LEAST_WINDOW_S = 0.5, 0.08  # over which a speed is measured
LEAST_IN_FLIGHT = 64  # packets; the losses and delays of fewer say nothing of the link
LOST_SHARE = 1 / 8  # of those in flight: more than chance would lose
LONG_QUEUE_TRIPS, LONG_QUEUE_S = 0.5, 0.1  # more than jitter would add to a round trip
QUEUE_TRIPS = 1 / 16  # enough to show a queue, on a link that has been overrun
STEADY_GAIN, RISEN, RISING_GAIN = 1.04, 1.02, 1.25  # the limit over the speed, until that has risen
SPEEDS = 8  # round trips of overrunning, after which a higher speed is forgotten

# tcpi_ca_state, snd_mss, unacked, lost, rtt, notsent_bytes, min_rtt and delivered
_TCP_INFO = struct.Struct("=xB14xI4xI4xI32xI72xII40xI")
_BBR_INFO = struct.Struct("=12xII")  # bbr_pacing_gain and cwnd_gain, or 0 before the first answer
_UNIT_GAIN = 256


class Reading(NamedTuple):
    """What the kernel knows of a stream."""

    at_s: float
    delivered_bytes: int
    unsent_bytes: int
    in_flight: int  # packets
    lost: int  # of those
    queue_s: float  # there and back
    least_round_trip_s: float
    searching: bool  # BBR is, for the link's speed
    held: bool  # the window is narrowed for now, to mend a loss or to time the round trip


class Pace:
    """The limit on a stream's bytes a second, from a series of readings."""

    def __init__(self) -> None:
        self._readings: deque[Reading] = deque()  # of the last window
        self._speeds = deque([0.0], maxlen=SPEEDS)  # the best between two overruns
        self._overran_at_s = -math.inf
        self._full_speed = 0.0  # at which there was last a queue, once the link was overrun

    def note(self, now: Reading) -> None:
        trip_s, readings = now.least_round_trip_s, self._readings
        since_s = now.at_s - max(WINDOW_TRIPS * trip_s, LEAST_WINDOW_S)
        readings.append(now)
        while len(readings) > 2 and readings[1].at_s <= since_s:
            readings.popleft()
        if (old := readings[0]).at_s <= since_s:
            # Acknowledgements that queued on their way back come in a bunch, and would flatter.
            seconds = now.at_s - old.at_s + old.queue_s
            speed = (now.delivered_bytes - old.delivered_bytes) / seconds
            self._speeds[-1] = max(self._speeds[-1], speed)
        if now.in_flight < LEAST_IN_FLIGHT:
            return
        bloated = now.queue_s > max(LONG_QUEUE_TRIPS * trip_s, LONG_QUEUE_S)
        overrun = bloated or now.lost > LOST_SHARE * now.in_flight
        if overrun or (self._full_speed and now.queue_s > QUEUE_TRIPS * trip_s):
            self._full_speed = max(self._speeds)
        if overrun and now.at_s > self._overran_at_s + trip_s:
            self._overran_at_s = now.at_s
            self._speeds.append(0.0)

    def limit(self) -> int:
        """During a search."""
        speed = max(self._speeds)
        gain = RISING_GAIN if speed > RISEN * self._full_speed else STEADY_GAIN
        return min(int(gain * speed), UNLIMITED) if self._full_speed else UNLIMITED


class Pacer:
    """Does nothing on a short link, or where the host has no BBR."""

    def __init__(self, sock: socket.socket) -> None:
        self._socket = sock
        self._paced = tune_for_distance(sock)
        self._pace = Pace()
        self._begun = asyncio.Event()

    def begin_burst(self) -> None:
        """The writer had run out of frames, and is about to write one."""
        if self._look(begins=True):
            self._begun.set()

    async def run(self) -> None:
        """Follow each burst until all of it has been acknowledged."""
        while True:
            await self._begun.wait()
            await asyncio.sleep(LOOK_S)
            if not self._look(begins=False):
                self._begun.clear()

    def _look(self, begins: bool) -> bool:
        """Returns whether there is a burst to follow."""
        with contextlib.suppress(*CLOSED_ERRORS, struct.error):
            return self._paced and self._adjust(read(self._socket), begins)
        return False

    def _adjust(self, now: Reading, begins: bool) -> bool:
        if now.least_round_trip_s < SHORTEST_TRIP_S:
            self._paced = False
            return False
        self._pace.note(now)
        anew = begins and not (now.unsent_bytes or now.held)
        limit = struct.pack("I", self._pace.limit() if anew or now.searching else UNLIMITED)
        self._socket.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, limit)
        if anew:  # a change and back clears BBR's estimate, and keeps the window
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
            tune_for_distance(self._socket)
        return bool(begins or now.in_flight or now.unsent_bytes)


def read(sock: socket.socket) -> Reading:
    """Of a stream that uses BBR."""
    tcp = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    bbr = sock.getsockopt(socket.IPPROTO_TCP, TCP_CC_INFO, _BBR_INFO.size)
    mending, packet_bytes, in_flight, lost, trip_us, unsent, least_us, delivered = _TCP_INFO.unpack(
        tcp
    )
    pacing_gain, window_gain = _BBR_INFO.unpack(bbr)
    return Reading(
        at_s=monotonic(),
        delivered_bytes=delivered * packet_bytes,
        unsent_bytes=unsent,
        in_flight=in_flight,
        lost=lost,
        queue_s=max(trip_us - least_us, 0) / 1e6,
        least_round_trip_s=least_us / 1e6,
        searching=not 0 < pacing_gain <= 2 * _UNIT_GAIN,
        held=bool(mending) or window_gain == _UNIT_GAIN,
    )

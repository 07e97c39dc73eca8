"""Follows a job's critical path through a site's nodes, as it grows.

A node's event loop acts only when something has ended: array work, a call, a transfer. So whatever
the node starts next continues the path of what ended last. Paths travel with calls and replies,
and the one that reaches the end of a phase at the leader is that phase's critical path.
"""

import asyncio
import threading
from bisect import bisect_left
from collections.abc import Awaitable, Callable
from functools import cache, partial
from time import monotonic
from typing import NoReturn, TypeVar

from msgspec import Struct

from farspan.border.api import Delivery

T = TypeVar("T")
U = TypeVar("U")

LOOP, NETWORK, TRIPS = "event loop", "site network", "round trips"
REPLAY, UNEXPLAINED, NO_LINK = "replay", "unexplained", "no link"
_BEAT_S, _LATE_S = 0.01, 0.002  # a loop whose timer is later than this was busy
_REMEMBERED_S = 600.0


class Path(Struct, frozen=True, array_like=True):
    """A chain of waits within one phase. Its times are on the attempt's clock."""

    since_s: float = 0.0
    until_s: float = 0.0
    seconds: dict[str, float] = {}  # by kind; they add up to the time between the two

    def extended(self, kind: str, until_s: float) -> "Path":
        if until_s <= self.until_s:
            return self
        spent_s = self.seconds.get(kind, 0.0) + until_s - self.until_s
        return Path(self.since_s, until_s, self.seconds | {kind: spent_s})

    def after(self, since_s: float) -> "Path":
        """The part within a later phase. The order of waits is not kept, so each keeps a share."""
        if since_s <= self.since_s:
            return self
        if since_s >= self.until_s:
            return Path(since_s, since_s)
        share = (self.until_s - since_s) / (self.until_s - self.since_s)
        return Path(since_s, self.until_s, {kind: share * s for kind, s in self.seconds.items()})


class Trace:
    """One node's view of an attempt. Its clock is set forward to that of any path that comes."""

    def __init__(self) -> None:
        self._origin = monotonic()
        self._path = Path()
        self._on_thread: dict[int, Path] = {}  # each thread's last work
        self._to_site: dict[str, list[Path]] = {}  # of what was offered or asked for, in order
        self._stalls = [(0.0, 0.0)]  # when the loop came back, and all its lateness until then

    def now(self) -> Path:
        """The path of whatever starts now."""
        now_s = self._now_s()
        kind = LOOP if now_s < self._path.until_s + _BEAT_S else UNEXPLAINED
        self._path = self._until_now(self._path, kind)
        return self._path

    def so_far(self) -> Path:
        """The path of what ended last."""
        return self._path

    def end_phase(self) -> Path:
        """At the leader: the path of the phase that ends now."""
        path = self.now()
        self._path = path.after(path.until_s)
        return path

    def receive(self, path: Path) -> None:
        """A call or a reply has come from another node."""
        self._origin = min(self._origin, monotonic() - path.until_s)
        self._path = self._until_now(path, NETWORK)

    async def wait(self, kind: str, work: Awaitable[T]) -> T:
        """Wait for something that has no trace of its own."""
        path = self.now()
        result = await work
        self._path = self._until_now(path, kind)
        return result

    async def wait_for_store(
        self, what: str, work: Awaitable[T], computed_s: Callable[[], float]
    ) -> T:
        """The same for one of the site's stores, which both computes and uses disks."""
        path = self.now()
        result = await work
        until_s = min(self._now_s(), path.until_s + computed_s())
        self._path = self._until_now(path.extended(f"computing: {what}", until_s), f"disk: {what}")
        return result

    async def compute(
        self, run: Callable[[Callable[[], T]], Awaitable[U]], fn: Callable[[], T]
    ) -> U:
        """`run(fn)`, on a thread. Work that had to queue continues the work that it queued for."""
        path, kind = self.now(), _kind_of(fn)

        def traced() -> T:
            nonlocal path
            before = self._on_thread.get(thread := threading.get_ident(), path)
            path = before if before.until_s > path.until_s else path
            path = path.after(self._path.since_s).extended("computing: queued", self._now_s())
            result = fn()
            path = self._on_thread[thread] = path.extended(kind, self._now_s())
            return result

        result = await run(traced)
        self._path = self._until_now(path, LOOP)
        return result

    def sending(self, site: str) -> None:
        """Something leaves for another site, whose next messages may depend on it."""
        paths, path = self._to_site.setdefault(site, []), self.now()
        if paths and path.until_s < paths[-1].until_s + _LATE_S:
            return
        paths.append(path)
        del paths[: bisect_left(paths, path.until_s - _REMEMBERED_S, key=_until_s)]

    def delivered(self, site: str, delivery: Delivery) -> None:
        """A message has come. The path goes through the last thing that its author had from us."""
        ready_s, one_way_s = delivery.ready_at - self._origin, delivery.round_trip_s / 2
        paths = self._to_site[site]
        path = paths[max(0, bisect_left(paths, ready_s - one_way_s, key=_until_s) - 1)]
        now_s, heard_s = self._now_s(), path.until_s + one_way_s
        path = path.after(self._path.since_s)
        lost_s, back_s = (at - self._origin for at in delivery.outage)
        for kind, until_s in (
            (TRIPS, heard_s),
            (f"other site: {site}", ready_s),
            (TRIPS, ready_s + one_way_s),
            (f"link bytes: {site}", now_s),
        ):
            for part, end_s in (kind, lost_s), (f"{NO_LINK}: {site}", back_s), (kind, now_s):
                path = path.extended(part, min(end_s, until_s, now_s))
        self._path = path

    async def watch_loop(self) -> NoReturn:
        """Measure the event loop's lateness, which would otherwise pass for the network's."""
        while True:
            due_s = self._now_s() + _BEAT_S
            await asyncio.sleep(_BEAT_S)
            if (now_s := self._now_s()) > due_s + _LATE_S:
                self._stalls.append((now_s, self._stalls[-1][1] + now_s - due_s))
                del self._stalls[: bisect_left(self._stalls, (now_s - _REMEMBERED_S,))]

    def _now_s(self) -> float:
        return monotonic() - self._origin

    def _until_now(self, path: Path, kind: str) -> Path:
        path, now_s = path.after(self._path.since_s), self._now_s()
        before = self._stalls[max(0, bisect_left(self._stalls, (path.until_s,)) - 1)]
        stalled_until_s = min(now_s, path.until_s + self._stalls[-1][1] - before[1])
        return path.extended(LOOP, stalled_until_s).extended(kind, now_s)


def _until_s(path: Path) -> float:
    return path.until_s


def _kind_of(fn: Callable[..., object]) -> str:
    while isinstance(fn, partial):
        fn = fn.func
    return _kind_named(getattr(fn, "__module__", None) or "", getattr(fn, "__qualname__", ""))


@cache
def _kind_named(module: str, name: str) -> str:
    """Such as "computing: coded.send.encode"."""
    words = [word for word in name.split(".") if not word.startswith("<")]
    return "computing: " + ".".join([module.rpartition(".")[2], *words[-2:]])

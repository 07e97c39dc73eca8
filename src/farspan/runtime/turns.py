"""Jobs take turns where a site's memory has no room for one task of each.

A job waits only between its steps, when all that it holds is state that can go to disk. The oldest
jobs go first, so that all sites favour the same ones. A job that has had nothing to compute for a
while gives up its place, so that no job can wait for ever on one that waits for another site.
"""

import math
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from farspan.concurrency import Wakeup
from farspan.errors import Unavailable

IDLE_S = 5.0
_LOOK_S = 0.5


@dataclass
class _Job:
    name: str
    since_us: int
    need: float  # as a share of the room for work
    worked_s: float = -math.inf  # when it last did, unless it has given up its place
    waiters: int = 0

    @property
    def runs(self) -> bool:
        return time.monotonic() < self.worked_s + IDLE_S


class Turns:
    """Lives on the leader, which starts all work."""

    def __init__(self) -> None:
        self._jobs: dict[str, _Job] = {}
        self._changed = Wakeup()

    @contextmanager
    def entered(self, job: str, since_us: int, need: float) -> Iterator[None]:
        """`need` is the share of a node's room for work that the job cannot do without."""
        own = self._jobs[job] = _Job(job, since_us, need)
        try:
            yield
        finally:
            if self._jobs.get(job) is own:
                del self._jobs[job]
            self._changed.fire()

    async def wait(self, job: str) -> None:
        """Until the job may begin a step."""
        if (own := self._jobs.get(job)) is None:
            raise Unavailable(f"job {job} has ended here")
        own.waiters += 1
        try:
            while self._ahead_of(own):
                if own.runs:
                    own.worked_s = -math.inf
                    self._changed.fire()
                await self._changed.wait(_LOOK_S)
            own.worked_s = time.monotonic()
            if own.waiters > 1:
                self._changed.fire()
        finally:
            own.waiters -= 1

    def note_work(self, job: str) -> None:
        """Some node has just computed for the job."""
        if (own := self._jobs.get(job)) and not own.waiters:
            own.worked_s = time.monotonic()

    def ahead_of(self, job: str) -> list[str]:
        """The jobs that it waits for."""
        own = self._jobs.get(job)
        return self._ahead_of(own) if own and own.waiters else []

    def _ahead_of(self, own: _Job) -> list[str]:
        if own not in (chosen := self._chosen()):
            return [other.name for other in chosen]
        running = [other for other in self._jobs.values() if other.runs]
        return [] if own in running or _fits(own, running) else [other.name for other in running]

    def _chosen(self) -> list[_Job]:
        chosen: list[_Job] = []
        for job in sorted(self._jobs.values(), key=lambda job: (job.since_us, job.name)):
            if (job.waiters or job.runs) and _fits(job, chosen):
                chosen.append(job)
        return chosen


def _fits(job: _Job, others: list[_Job]) -> bool:
    return not others or job.need + sum(other.need for other in others) <= 1

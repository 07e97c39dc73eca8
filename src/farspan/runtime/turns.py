"""Jobs take turns where a site's memory has no room for one task of each.

A job waits only between its steps, when all that it holds is state that can go to disk. Every job
needs every site, and sites do not agree on turns, so three rules prevent a deadlock:

1. All sites rank the jobs alike, the oldest first.
2. A job waits for a newer one only while that computes here, and a newer one begins no step
   meanwhile. So waits for other sites all point to older jobs, and cannot form a cycle.
3. A job keeps newer ones waiting only while it gets on. It gives up its turn when its attempt
   fails, or when it has had nothing to compute for `IDLE_S`. In that case it asks again when the
   message that it waited for comes, before it goes on with its step.
"""

import math
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from farspan.concurrency import Wakeup
from farspan.errors import Unavailable

IDLE_S = 5.0
COMPUTING_S = 1.0  # a job that computes is noted twice in this time
_LOOK_S = 0.25


@dataclass
class _Job:
    name: str
    submitted_us: int
    need: float  # as a share of the room for work
    worked_s: float = -math.inf  # when it last computed, or began a step
    waiters: int = 0

    def worked_within(self, seconds: float) -> bool:
        return time.monotonic() < self.worked_s + seconds


class Turns:
    """Lives on the leader, which starts all work."""

    def __init__(self) -> None:
        self._jobs: dict[str, _Job] = {}
        self._changed = Wakeup()

    @contextmanager
    def entered(self, job: str, submitted_us: int, need: float) -> Iterator[None]:
        """`need` is the share of a node's room for work that the job cannot do without.

        `submitted_us` must be the same at every site.
        """
        own = self._jobs[job] = _Job(job, submitted_us, need)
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
                await self._changed.wait(_LOOK_S)
            own.worked_s = time.monotonic()
            if own.waiters > 1:
                self._changed.fire()
        finally:
            own.waiters -= 1

    def has_lapsed(self, job: str) -> bool:
        """Whether others may have taken its turn, so that it must `wait` even within a step."""
        return job in self._jobs and not self._jobs[job].worked_within(IDLE_S)

    def note_work(self, job: str) -> None:
        """Some node has just computed for the job."""
        if own := self._jobs.get(job):
            own.worked_s = time.monotonic()

    def give_up(self, job: str) -> None:
        """Let newer jobs run until the job asks again."""
        if own := self._jobs.get(job):
            own.worked_s = -math.inf
            self._changed.fire()

    def ahead_of(self, job: str) -> list[str]:
        """The jobs that it waits for."""
        own = self._jobs.get(job)
        return self._ahead_of(own) if own and own.waiters else []

    def _ahead_of(self, own: _Job) -> list[str]:
        if own not in (chosen := self._chosen()):
            return [other.name for other in chosen]
        others = (job for job in self._jobs.values() if job is not own)
        computing = [job for job in others if job.worked_within(COMPUTING_S)]
        return [] if _fits(own, computing) else [job.name for job in computing if job not in chosen]

    def _chosen(self) -> list[_Job]:
        """The oldest jobs that fit, of those that have something to do."""
        chosen: list[_Job] = []
        for job in sorted(self._jobs.values(), key=lambda job: (job.submitted_us, job.name)):
            if (job.waiters or job.worked_within(IDLE_S)) and _fits(job, chosen):
                chosen.append(job)
        return chosen


def _fits(job: _Job, others: list[_Job]) -> bool:
    return not others or job.need + sum(other.need for other in others) <= 1

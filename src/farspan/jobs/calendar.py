"""The time by most sites: which day a job is of, and what may be deleted as old."""

from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from msgspec import Struct

from farspan.border.accounts import DAY_US
from farspan.concurrency import Backoff
from farspan.errors import FarspanError, Unavailable
from farspan.jobs.protocol import Count
from farspan.jobs.site import SiteServices
from farspan.jobs.state import Job
from farspan.sitelog.clock import OtherSites, Poll, median
from farspan.steady import Instant, Span
from farspan.transport.api import Method

TOLERANCE_US = 3600 * 10**6  # sites whose clocks are this close agree
TIMEOUT_S = 3.0


class SiteTime(Struct, frozen=True, array_like=True):
    """One site's answer."""

    least_us: Count
    most_us: Count
    needed_from_us: Count  # the earliest time that its clocks or its unfinished jobs stand at
    leap_us: int = 0  # by which its time has lately been set


TIME: Method[None, SiteTime] = Method("jobs.time", None, SiteTime)


def submitted_at(logged_us: int, age_us: int, home: Span, sites: Span) -> int | None:
    """When a job was submitted, given the present time by its home and by most sites.

    The home logged a time, and the job is at least `age_us` old. None: the sites do not agree.
    """
    least_us, most_us = sites.least_us - age_us, sites.most_us - age_us
    if sites.width_us > TOLERANCE_US and least_us // DAY_US != most_us // DAY_US:
        return None
    behind = home.most_us < sites.most_us - TOLERANCE_US
    return most_us if behind else min(logged_us, most_us)


def break_tie(found: Span, readings: Sequence[Span], leaps_us: Sequence[int]) -> Span:
    """If half of the sites differ from the others only by a leap, the others are right."""
    if found.width_us <= TOLERANCE_US:
        return found
    before = [
        reading.most_us - leap_us
        for reading, leap_us in zip(readings, leaps_us, strict=True)
        if abs(leap_us) > TOLERANCE_US
    ]
    ends = [end for end in found if any(abs(end - us) <= TOLERANCE_US for us in before)]
    if len(ends) != 1:
        return found
    return min(readings, key=lambda reading: abs(reading.most_us - ends[0]))


class _SitePoll(Poll):
    def __init__(self, steady: Callable[[], Instant], voters: int) -> None:
        super().__init__(steady)
        self._voters = voters
        self.answers: list[SiteTime] = []  # in the order of the readings

    def note(self, time: SiteTime) -> Span:
        self.answers.append(time)
        return Span(time.least_us, time.most_us)

    def median(self) -> Span:
        return median(self.readings(), self._voters)

    def for_erasures(self) -> Span:
        """A leap may have set a clock right, so it never dates a job or ends one."""
        found, readings = self.median(), self.readings()
        if len(readings) < self._voters or self._voters % 2:
            return found
        return break_tie(found, readings, [each.leap_us for each in self.answers])


def _needed_from_us(job: Job) -> int:
    cutoff_us, as_of_us = job.definition.request.cutoff_us, job.as_of_us or 0
    return as_of_us if cutoff_us is None else min(cutoff_us, as_of_us)


class Calendar:
    """Runs on the leader. It sends nothing unless a job starts or something has grown old."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        site.serve(TIME, self._tell)
        site.host.clock.ask_other_sites = self._ask_before_deleting

    async def date(self, job: Job, accepted: Instant, backoff: Backoff) -> int | None:
        """The time of a job's submission, if most sites agree on it."""
        host = self._site.host
        poll, home = self._poll(), await host.clock.read()

        def verdict() -> int | None:
            age_us = host.steady().us - accepted.us
            return submitted_at(job.submitted_us, age_us, home, poll.median())

        await poll.ask(self._clocks(poll, job, backoff), lambda: verdict() is not None)
        return verdict()

    async def has_come(self, time_us: int, job: Job, backoff: Backoff) -> bool:
        """Whether this site and most sites say so."""
        host = self._site.host
        if (await host.clock.read()).least_us < time_us:
            return False
        poll = self._poll()
        await poll.ask(self._clocks(poll, job, backoff), lambda: poll.median().least_us >= time_us)
        return poll.median().least_us >= time_us

    def _poll(self) -> _SitePoll:
        return _SitePoll(self._site.host.steady, len(self._voters()))

    def _voters(self) -> list[str]:
        """A site that is not a member has only itself to ask."""
        site = self._site
        return site.sites if site.name in site.sites else [site.name]

    def _clocks(
        self, poll: _SitePoll, job: Job | None = None, backoff: Backoff | None = None
    ) -> list[Callable[[], Awaitable[Span]]]:
        async def read(where: str) -> Span:
            return poll.note(await self._ask(where, job.definition.job if job else None, backoff))

        return [partial(read, where) for where in self._voters()]

    async def _ask_before_deleting(self) -> OtherSites:
        clocks = self._clocks(poll := self._poll())
        await poll.ask(clocks, lambda: False)
        needed_us = [each.needed_from_us for each in poll.answers]
        silent = len(needed_us) < len(clocks)
        return OtherSites(poll.for_erasures().most_us, 0 if silent else min(needed_us))

    async def _ask(
        self, where: str, job: str | None = None, backoff: Backoff | None = None
    ) -> SiteTime:
        site = self._site
        if where == site.name:
            return await self._tell(where, None)
        try:
            return await site.border.call(
                where, TIME, None, job=job, timeout_s=TIMEOUT_S, backoff=backoff
            )
        except FarspanError as error:
            raise Unavailable(f"site {where} has not told the time: {error}") from error

    async def _tell(self, _peer: str, _request: None) -> SiteTime:
        site = self._site
        if site.host.log.trouble():  # on full disks, the log could not pay for the answer
            await site.rows.store.reserves.release_where_full()
        await site.host.clock.refresh()
        now = await site.host.clock.read()
        own = map(_needed_from_us, site.state.undecided(site.name))
        return SiteTime(*now, min([now.least_us, *own]), site.host.clock.leapt_us())

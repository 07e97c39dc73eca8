"""The time by most sites: which day a job is of, and what may be deleted as old."""

from collections.abc import Awaitable, Callable, Sequence
from functools import partial

from msgspec import Struct

from farspan.border.accounts import DAY_US
from farspan.concurrency import Backoff
from farspan.errors import FarspanError, Unavailable
from farspan.jobs.carried_time import TOLERANCE_US
from farspan.jobs.protocol import Count
from farspan.jobs.site import SiteServices
from farspan.jobs.state import Job
from farspan.sitelog.clock import OtherSites, Poll, median
from farspan.steady import Instant, Span
from farspan.transport.api import Method

TIMEOUT_S = 3.0


class SiteTime(Struct, frozen=True, array_like=True):
    """One site's answer."""

    least_us: Count
    most_us: Count
    needed_from_us: Count  # the earliest time that its clocks or its unfinished jobs stand at
    leap_us: int = 0  # by which its time has lately been set
    carried_us: int = 0  # see `CarriedTime`
    unseen: bool = False  # as of `Carried`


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
    return _nearest(readings, ends[0])


def _nearest(readings: Sequence[Span], time_us: int) -> Span:
    return min(readings, key=lambda reading: abs(reading.most_us - time_us))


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

    def for_jobs(self) -> Span:
        """In a tie, the times that the sites have carried on vote too.

        One that may have stood still while its site was off does not.
        """
        found, readings = self.median(), self.readings()
        if len(readings) < self._voters or found.width_us <= TOLERANCE_US:
            return found
        if any(each.unseen for each in self.answers):
            return found
        carried = [Span(each.carried_us, each.carried_us) for each in self.answers]
        vote = median([*readings, *carried], 2 * self._voters)
        nearest = _nearest(readings, vote.most_us)
        agree = max(*vote, *nearest) - min(*vote, *nearest) <= TOLERANCE_US
        return nearest if agree else found

    def passed_us(self) -> int:
        """The latest time that has come without a leap. All sites must have answered."""
        return min(each.carried_us for each in self.answers) + TOLERANCE_US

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
        poll, home = self._poll(), await self._now()

        def verdict() -> int | None:
            age_us = host.steady().us - accepted.us
            return submitted_at(job.submitted_us, age_us, home, poll.for_jobs())

        await poll.ask(self._clocks(poll, job, backoff), lambda: verdict() is not None)
        return verdict()

    async def has_come(self, time_us: int, job: Job, backoff: Backoff) -> bool:
        """Whether this site and most sites say so. They must twice, since some may leap in turn."""
        sites = self._voters()
        for _ in range(2):
            if (await self._site.host.clock.read()).least_us < time_us:
                return False
            sites = await self._most_past(time_us, sites, job, backoff)
        return bool(sites)

    async def _most_past(
        self, time_us: int, sites: list[str], job: Job, backoff: Backoff
    ) -> list[str]:
        """Those of the sites that have passed a time, if they are most of all."""
        past: list[str] = []
        half = len(self._voters()) / 2

        async def read(where: str) -> Span:
            time = await self._ask(where, job.definition.job, backoff)
            past.extend([where] * (time.least_us >= time_us))
            return Span(time.least_us, time.most_us)

        await self._poll().ask([partial(read, where) for where in sites], lambda: len(past) > half)
        return past if len(past) > half else []

    async def _now(self) -> Span:
        """With one node down and another's clock wrong, the last agreed time stands in."""
        clock = self._site.host.clock
        now = await clock.read()
        return await clock.exact() if now.width_us > TOLERANCE_US else now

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
        now_us = poll.for_erasures().most_us
        if len(poll.answers) < len(clocks):
            return OtherSites(now_us, 0, 0)
        needed_us = min(each.needed_from_us for each in poll.answers)
        return OtherSites(now_us, needed_us, poll.passed_us())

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
            await site.rows.store.reserves.release_where_full(routine=True)
        await site.host.clock.refresh()
        now = await self._now()
        carried = await self._site.carried.read(now.least_us)
        needed_us = min([now.least_us, *map(_needed_from_us, site.state.undecided(site.name))])
        return SiteTime(
            *now, needed_us, site.host.clock.leapt_us(), carried.time_us, carried.unseen
        )

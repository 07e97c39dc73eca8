"""What a site's leader does about jobs: it runs each open one, and answers other sites."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from farspan.errors import Forbidden, Unavailable
from farspan.failpoints import failpoint
from farspan.jobs import budget
from farspan.jobs.chair import Chair
from farspan.jobs.history_sync import HistorySync
from farspan.jobs.part import Part
from farspan.jobs.protocol import (
    DELAY_US,
    DIRECT,
    RECALL,
    REPORT,
    Answer,
    Directive,
    Report,
    Stage,
    Timing,
)
from farspan.jobs.site import RETRY_S, Site
from farspan.jobs.state import Close, Follow, Reopen
from farspan.steady import Instant

PROMPT_US = 1_000_000  # until this age, the job's submitter still waits for its answer

logger = logging.getLogger(__name__)


class Office:
    """Holds a `Part` for each open job, and a `Chair` for each whose home is here."""

    def __init__(self, site: Site) -> None:
        self._site = site
        self._history = HistorySync(site)
        self._tasks: asyncio.TaskGroup | None = None
        self.parts: dict[str, Part] = {}
        self.chairs: dict[str, Chair] = {}
        site.serve(DIRECT, self._follow, last_word=True)
        site.serve(REPORT, self._hear)
        site.host.log.while_leader("jobs.run", self._run)
        site.serve(RECALL, self._recall)

    def attend(self) -> None:
        """Start work on any job that has just opened. Raises unless this node leads."""
        site = self._site
        if self._tasks is None:
            raise Unavailable(f"node {site.host.config.node} does not lead site {site.name}")
        for name, job in site.state.open.items():
            if name not in self.parts:
                part = self.parts[name] = Part(site, self._history, name)
                if job.charter.home == site.name:
                    self.chairs[name] = Chair(site, name, part)
                self._tasks.create_task(self._see_through(name))
        site.news.fire()

    async def _run(self) -> None:
        try:
            async with asyncio.TaskGroup() as self._tasks:
                try:
                    while True:
                        self.attend()
                        await self._site.host.log.changed()
                finally:
                    self._tasks = None
        finally:
            self.parts.clear()
            self.chairs.clear()

    async def _see_through(self, name: str) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(_persist(name, self.parts[name].run))
            if name in self.chairs:
                tasks.create_task(_persist(name, self.chairs[name].run))
        failpoint("jobs.before_close")
        await _persist(name, lambda: self._site.propose(Close(name)))
        del self.parts[name]
        self.chairs.pop(name, None)

    async def _follow(self, home: str, request: tuple[Directive, Timing]) -> Answer:
        site = self._site
        directive, timing = request
        name, heard, now_us = directive.charter.job, site.host.steady(), site.host.now_us()
        if directive.charter.home != home:
            raise Forbidden(f"site {home} is not the home of job {name}")
        self.attend()
        job, age_us, cutoff_us = site.state.find(name), timing.age_us, None
        if job is None and directive.outcome is None:
            if (submitted := _placed(timing, heard, now_us)) is None:
                return Answer(heard, None)
            age_us = heard.us - submitted.us
            dataset = directive.charter.model.spec.dataset
            cutoff_us = await self._cutoff_us(dataset, submitted, now_us - age_us)
        if job is None or job.directive(site.name) != directive:
            failpoint("jobs.before_follow")
            await site.propose(Follow(site.name, directive, age_us, now_us, cutoff_us))
            failpoint("jobs.after_follow")
            self.attend()
        if part := self.parts.get(name):
            return Answer(heard, part.report())
        outcome, sent = site.state.job(name).outcome, site.border.sent_bytes(name)
        return Answer(heard, Report(job=name, stage=Stage.ENDED, outcome=outcome, sent_bytes=sent))

    async def _cutoff_us(self, dataset: str, submitted: Instant, wall_us: int) -> int:
        """Takes in all that the site holds, but for what steady clocks show to be too recent."""
        site = self._site
        await site.host.log.sync()
        prompt = site.host.steady().us - submitted.us < PROMPT_US
        moment = {} if prompt else await site.clocks.moment(submitted)
        return site.rows.cutoff_at(dataset, moment, wall_us)

    async def _hear(self, peer: str, report: Report) -> bool:
        self.attend()
        chair, job = self.chairs.get(report.job), self._site.state.find(report.job)
        if not (chair and job and report.submitted_us in (0, job.charter.submitted_us)):
            return False
        chair.hear(peer, report)
        return True

    async def _recall(self, peer: str, directive: Directive) -> Directive:
        site, charter = self._site, directive.charter
        if charter.home != site.name:
            raise Forbidden(f"site {site.name} is not the home of job {charter.job}")
        allowances = budget.first_allowances(charter.cap_bytes, site.sites)
        await site.propose(Reopen(directive, allowances))
        return site.state.job(charter.job).directive(peer)


def _placed(timing: Timing, heard: Instant, now_us: int) -> Instant | None:
    """The submission on this node's clock, at the latest. None asks the home to work that out.

    That costs a round trip, which a new job is spared if wall clocks say that it came quickly.
    """
    if timing.submitted and timing.submitted.clock == heard.clock:
        return timing.submitted
    if timing.age_us < PROMPT_US and abs(now_us - timing.sent_us) <= DELAY_US:
        return heard.before(timing.age_us)
    return None


async def _persist(job: str, step: Callable[[], Awaitable[None]]) -> None:
    """Repeat a step until it succeeds, so that one job's trouble never stops another."""
    pause_s = RETRY_S
    while True:
        try:
            return await step()
        except* Unavailable as errors:
            logger.warning("job %s tries again after: %s", job, errors.exceptions[0])
        except* Exception:
            logger.exception("job %s tries again after an unexpected error", job)
        await asyncio.sleep(pause_s)
        pause_s = min(2 * pause_s, 5.0)

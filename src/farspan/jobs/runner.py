"""What a site's leader does about jobs: it runs each open one, and answers other sites."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextvars import Context, copy_context
from functools import partial

from farspan.errors import Forbidden, Unavailable
from farspan.failpoints import failpoint
from farspan.jobs import absence, byte_cap, votes
from farspan.jobs.calendar import Calendar
from farspan.jobs.commands import Close, Follow, HearHome, Reopen
from farspan.jobs.decider import Decider
from farspan.jobs.history_sync import HistorySync
from farspan.jobs.participant import Participant
from farspan.jobs.protocol import (
    DIRECT,
    RECALL,
    REPORT,
    Answer,
    Definition,
    Directive,
    Report,
    Stage,
    Timing,
)
from farspan.jobs.site import RETRY_S, SiteServices
from farspan.jobs.statements import Statements
from farspan.steady import Instant

CLOSING_S = 2.0
PROMPT_US = 1_000_000  # until this age, the job's submitter still waits for its answer

logger = logging.getLogger(__name__)


class JobRunner:
    """Holds a `Participant` for each open job, and a `Decider` for each whose home is here."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        self._started_us = site.host.steady().us
        self._history = HistorySync(site)
        self._calendar = Calendar(site)
        Statements(site)
        self._tasks: asyncio.TaskGroup | None = None
        self._duty = Context()  # binds a job's commands to the term, whoever starts the job
        self.participants: dict[str, Participant] = {}
        self.deciders: dict[str, Decider] = {}
        self._running: dict[str, asyncio.Task[None]] = {}
        site.serve(DIRECT, self._follow, last_word=True)
        site.serve(REPORT, self._hear)
        site.host.log.while_leader("jobs.run", self._run)
        site.serve(RECALL, self._recall)

    def start_new_jobs(self) -> None:
        """Start work on any job that has just opened. Raises unless this node leads."""
        site = self._site
        if self._tasks is None:
            raise Unavailable(f"node {site.host.config.node} does not lead site {site.name}")
        for name in [name for name in self.participants if not site.state.find(name)]:
            self._forget(name).cancel()  # a restore has replaced the table
        for name, job in site.state.open.items():
            if name not in self.participants:
                participant = self.participants[name] = Participant(site, self._history, name)
                if job.definition.home == site.name:
                    self.deciders[name] = Decider(site, name, participant, self._calendar)
                work, duty = self._run_job(name), self._duty.copy()
                self._running[name] = self._tasks.create_task(work, context=duty)
        site.changed.fire()

    def _forget(self, name: str) -> asyncio.Task[None]:
        del self.participants[name]
        self.deciders.pop(name, None)
        return self._running.pop(name)

    async def _run(self) -> None:
        self._duty = copy_context()
        try:
            async with asyncio.TaskGroup() as self._tasks:
                self._tasks.create_task(self._release_stray_cuts())
                try:
                    while True:
                        self.start_new_jobs()
                        await self._site.host.log.changed()
                finally:
                    self._tasks = None
        finally:
            self.participants.clear()
            self.deciders.clear()
            self._running.clear()

    async def _release_stray_cuts(self) -> None:
        """Earlier releases could log a cut after its job had ended, and it kept days for good."""
        site = self._site
        for name in site.rows.store.state.pins.keys() - site.state.open.keys():
            await _persist(name, partial(site.rows.release, name))

    async def _run_job(self, name: str) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(_persist(name, self.participants[name].run))
            if name in self.deciders:
                tasks.create_task(_persist(name, self.deciders[name].run))
        failpoint("jobs.before_close")
        await _persist(name, lambda: self._site.propose(Close(name)))
        self._forget(name)
        self._site.changed.fire()

    async def _follow(self, home: str, request: tuple[Directive, Timing]) -> Answer:
        site = self._site
        directive, timing = request
        name, heard, now_us = directive.definition.job, site.host.steady(), site.host.now_us()
        if directive.definition.home != home:
            raise Forbidden(f"site {home} is not the home of job {name}")
        self.start_new_jobs()
        job, age_us, cutoff_us = site.state.find(name), timing.age_us, None
        if replaces := bool(job and votes.gives_way(job, directive)):
            await self._end_deposed(directive.definition)
            job = None
        is_first = not (timing.shared or directive.account)
        has_lost_vote = not job or job.forgotten or not job.promised
        if is_first and has_lost_vote and await self._comes_too_late(directive):
            return Answer(heard, Report(job=name, fenced=True))
        if job is None and directive.definition.model_name not in site.state.models:
            site.check_takes_declarations()
        if job is None and directive.outcome is None:
            if (submitted := _placed(timing, heard)) is None:
                return Answer(heard, None)
            age_us = heard.us - submitted.us
            dataset = directive.definition.dataset
            cutoff_us = await self._cutoff_us(dataset, submitted, now_us - age_us)
        if job is None or job.directive(site.name) != directive:
            failpoint("jobs.before_follow")
            accepted = heard.before(age_us)
            timed = age_us, now_us, cutoff_us, accepted, accepted.us < self._started_us
            await site.propose(Follow(site.name, directive, *timed, timing.shared, replaces))
            failpoint("jobs.after_follow")
            self.start_new_jobs()
        if participant := self.participants.get(name):
            participant.hear(timing)
            return Answer(heard, participant.report())
        outcome, sent = site.state.job(name).outcome, site.border.sent_bytes(name)
        return Answer(heard, Report(job=name, stage=Stage.ENDED, outcome=outcome, sent_bytes=sent))

    async def _end_deposed(self, successor: Definition) -> None:
        """Return once the deposed home's job of the same id has closed here."""
        site = self._site
        await site.propose(HearHome(successor.model, 0))
        if not await site.until(lambda: successor.job not in self.participants, CLOSING_S):
            raise Unavailable(f"another job with the id {successor.job} has yet to end")

    async def _comes_too_late(self, directive: Directive) -> bool:
        """This site must not be the second to have a commit that it once told others it lacked."""
        job = self._site.state.find(directive.definition.job)
        if not (directive.outcome and directive.outcome.committed) or (job and job.committed):
            return False
        return await absence.was_refused(self._site, directive.definition)

    async def _cutoff_us(self, dataset: str, submitted: Instant, wall_us: int) -> int:
        """Takes in all that the site holds, but for what steady clocks show to be too recent."""
        site = self._site
        await site.host.log.sync()
        prompt = site.host.steady().us - submitted.us < PROMPT_US
        moment = {} if prompt else await site.clocks.moment(submitted)
        return site.rows.cutoff_at(dataset, moment, wall_us)

    async def _hear(self, peer: str, report: Report) -> bool:
        self.start_new_jobs()
        decider, job = self.deciders.get(report.job), self._site.state.find(report.job)
        if not (decider and job and report.submitted_us == job.definition.submitted_us):
            return False
        decider.hear(peer, report)
        return True

    async def _recall(self, peer: str, directive: Directive) -> Directive:
        site, definition = self._site, directive.definition
        if definition.home != site.name:
            raise Forbidden(f"site {site.name} is not the home of job {definition.job}")
        sites = site.sites_of(definition.request)
        allowances = byte_cap.first_allowances(definition.cap_bytes, sites)
        await site.propose(Reopen(directive, allowances, presumes=True))
        return site.state.job(definition.job).directive(peer)


def _placed(timing: Timing, heard: Instant) -> Instant | None:
    """The submission on this node's clock, at the latest. None asks the home to work that out.

    That costs a round trip, but wall clocks cannot show whether a directive was held up.
    """
    submitted = timing.submitted
    return submitted if submitted and submitted.clock == heard.clock else None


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

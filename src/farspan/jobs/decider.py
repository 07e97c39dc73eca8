"""The home's side of a job: it keeps every site told, hears their reports, and decides."""

import asyncio
import contextlib
import logging

from farspan.concurrency import Backoff, race
from farspan.errors import FarspanError, NotReady, Refused, Unavailable
from farspan.failpoints import failpoint
from farspan.jobs.api import Finding
from farspan.jobs.calendar import Calendar
from farspan.jobs.carried_time import TOLERANCE_US
from farspan.jobs.commands import Command, Date, Decide
from farspan.jobs.decisions import behind, merged, next_command
from farspan.jobs.participant import MAX_INTERNAL_ERRORS, Participant
from farspan.jobs.protocol import DELAY_US, DIRECT, Directive, Outcome, Report, Stage, Timing
from farspan.jobs.site import RETRY_S, SiteServices
from farspan.jobs.state import Job
from farspan.steady import Instant

FIRST_REMINDER_S = 5.0
LONGEST_REMINDER_S = 1800.0  # each costs the job a kilobyte or two
CLOCK_CHECK_S = 0.25

logger = logging.getLogger(__name__)


class Decider:
    """Runs on the home's leader. It keeps reports in memory only: a new leader asks again."""

    def __init__(
        self, site: SiteServices, name: str, participant: Participant, calendar: Calendar
    ) -> None:
        self._site = site
        self._name = name
        self._participant = participant
        self._calendar = calendar
        self._past_deadline = False  # by most sites' wall clocks
        self._reports: dict[str, Report] = {}
        self._peers = sorted(self._job.allowances.keys() - {site.name})  # as at submission

    @property
    def _job(self) -> Job:
        return self._site.state.job(self._name)

    def hear(self, site: str, report: Report) -> None:
        self._reports[site] = merged(self._reports.get(site), report)
        if site != self._site.name and report.outcome and report.outcome.committed:
            self._participant.decision_shared = True
        self._site.changed.fire()

    def joined(self, peer: str) -> bool:
        return peer in self._reports

    def all_joined(self) -> bool:
        return all(map(self.joined, self._peers))

    def laggards(self) -> list[str]:
        """The sites that the job's next step waits for, as far as reports tell."""
        job = self._job
        stage = Stage.JOINED if job.presumed else Stage.HELD if job.plan else Stage.CUT
        stage = Stage.ENDED if job.outcome else stage
        return behind(job, self._reports, stage)

    def holdups(self) -> tuple[Finding, ...]:
        """What the sites say keeps them from going on."""
        reports = sorted(self._reports.items()) if self._job.outcome is None else []
        return tuple(report.holdup for _, report in reports if report.holdup)

    async def run(self) -> None:
        """Return once every site that needs it has the job's account."""
        site, job = self._site, self._job
        related = await site.clocks.related(job.accepted)
        accepted = related or site.host.steady()
        unseen_us = 0 if related else max(0, site.host.now_us() - job.submitted_us)
        async with asyncio.TaskGroup() as tasks:
            for peer in self._peers:
                tasks.create_task(self._keep_told(peer, accepted))
            tasks.create_task(self._keep_time(accepted))
            await self._keep_deciding(accepted, unseen_us)

    async def _keep_time(self, accepted: Instant) -> None:
        await race(self._date_and_watch(accepted), self._site.until(lambda: self._job.outcome))

    async def _date_and_watch(self, accepted: Instant) -> None:
        """Date the job. Then watch its deadline, in case the steady clocks have lost count."""
        calendar, backoff = self._calendar, Backoff(RETRY_S)
        while not self._past_deadline:
            with contextlib.suppress(Unavailable):
                if (as_of_us := self._job.as_of_us) is not None:
                    late_us = as_of_us + self._job.definition.allowed_us + TOLERANCE_US
                    self._past_deadline = await calendar.has_come(late_us, self._job, backoff)
                elif as_of_us := await calendar.date(self._job, accepted, backoff):
                    await self._site.propose(Date(self._name, as_of_us))
            await backoff.wait(CLOCK_CHECK_S)

    async def _keep_deciding(self, accepted: Instant, unseen_us: int) -> None:
        """`unseen_us` passed before a boot, by one wall clock. Only the account has it."""
        while self._job.account is None:
            if command := self._next_command(self._site.host.steady().us - accepted.us, unseen_us):
                step = str(command.__struct_config__.tag).lower()
                failpoint(f"jobs.before_{step}")
                await self._site.propose(command)
                failpoint(f"jobs.after_{step}")
            else:
                await self._site.changed.wait(CLOCK_CHECK_S)

    def _next_command(self, age_us: int, unseen_us: int) -> Command | None:
        site, job = self._site, self._job
        self._reports[site.name] = merged(self._reports.get(site.name), self._participant.report())
        awaited = self._awaited() if self._is_overdue(age_us) else None
        may_start = site.state.may_start(site.name, job.definition.request.without)
        holdups = self._participant.roll_call.absences() or self.holdups()
        return next_command(
            job,
            self._reports,
            age_us + unseen_us,
            may_start=may_start,
            awaited=awaited,
            holdups=holdups,
            shared=self._is_shared(),
            excused=self._excused(age_us),
        )

    def _is_overdue(self, age_us: int) -> bool:
        return self._past_deadline or age_us >= self._job.definition.allowed_us

    def _excused(self, age_us: int) -> list[str]:
        """The sites that are away, once a job that never began is past its deadline and outdated.

        None can have spent or promised anything. One that has joined ends the job at that deadline
        by itself, and asks for its account when it is back.
        """
        site, job = self._site, self._job
        if not job.outcome or job.committed or job.plan or job.forgotten:
            return []
        is_over = self._is_overdue(age_us) and site.state.has_ended_a_later(job)
        return list(site.unreachable()) if is_over else []

    def _is_shared(self) -> bool:
        """The site that took the commit may have lost it since, so a published version counts."""
        version = self._job.definition.model_name, self._job.definition.version
        return self._job.committed and (
            self._participant.decision_shared or self._site.versions.published(*version)
        )

    def _awaited(self) -> list[str]:
        return sorted(self._participant.awaited() or self.laggards())

    async def _keep_told(self, peer: str, accepted: Instant) -> None:
        retired = self._site.until(lambda: peer not in self._job.allowances)
        await race(self._tell_each_change(peer, accepted), retired, self._excuse(peer, accepted))

    async def _excuse(self, peer: str, accepted: Instant) -> None:
        site = self._site
        await site.until(lambda: self._job.account)
        while peer not in self._excused(site.host.steady().us - accepted.us):
            await asyncio.sleep(FIRST_REMINDER_S)

    async def _tell_each_change(self, peer: str, accepted: Instant) -> None:
        await self._site.until(lambda: self._site.agrees(peer))  # or it may know another home
        reminder_s = FIRST_REMINDER_S

        def has_news() -> bool:
            fenced = peer in self._reports and self._reports[peer].fenced
            now = self._job.directive(peer), self.holdups()
            return now != (directive, holdups) or (fenced and self._is_shared() != shared)

        while True:
            holdups, shared = self.holdups(), self._is_shared()
            directive = await self._tell(peer, accepted)
            if directive is None or directive.account:
                return
            if not await self._site.until(has_news, reminder_s):
                reminder_s = min(2 * reminder_s, LONGEST_REMINDER_S)

    async def _tell(self, peer: str, accepted: Instant) -> Directive | None:
        """Deliver the current directive. None means that the site has no part in the job.

        A late site cuts the job's age ago, so too great an age would leave out saved rows.
        """
        site, backoff = self._site, Backoff(RETRY_S)
        submitted, doubts, internal_errors = None, 0, 0
        while True:
            directive, asked_us = self._job.directive(peer), site.host.steady().us
            age_us = max(0, asked_us - accepted.us)
            timing = Timing(age_us, submitted, self.holdups(), self._is_shared())
            try:
                answer = await site.call(peer, DIRECT, (directive, timing), self._name, backoff)
            except (Unavailable, NotReady):
                await backoff.wait(RETRY_S)
            except Refused as error:
                await site.propose(Decide(self._name, Outcome("refused", str(error))))
                await backoff.wait(RETRY_S if directive.outcome else 0)
            except FarspanError as error:
                logger.warning(
                    "job %s: site %s did not take a directive: %s", self._name, peer, error
                )
                internal = type(error) is FarspanError
                internal_errors += internal
                outcome = Outcome("refused", f"site {peer} rejects the job: {error}")
                matters = self._job.committed and not site.state.deleted(self._job)
                if directive.outcome and not (internal or matters):
                    self.hear(peer, Report(job=self._name, stage=Stage.ENDED, outcome=outcome))
                    return None
                # It may have joined before, and then keeps its cut and version until it hears.
                if not internal or internal_errors >= MAX_INTERNAL_ERRORS:
                    await site.propose(Decide(self._name, outcome))
                await backoff.wait(RETRY_S)
            else:
                if answer.report:
                    self.hear(peer, answer.report)
                    return directive
                doubts += 1  # a link that is always slow must do in the end
                if site.host.steady().us - asked_us <= DELAY_US * doubts:
                    submitted = answer.heard.before(timing.age_us)

"""One site's part in a job: cut, compute, hold the version, and publish or discard it.

It runs on the site's leader. A new leader runs it again from the top, which every step allows.
"""

import asyncio
import contextlib
import hashlib
import logging
import time

import msgspec
from msgspec.structs import replace

from farspan.border.exchange import Exchange
from farspan.concurrency import Backoff, both, race
from farspan.errors import FarspanError, NotFound, NotReady, Refused, Unavailable
from farspan.exposure.service import Offer
from farspan.exposure.unfinished import Receipt
from farspan.failpoints import failpoint
from farspan.jobs import absence, agreement, allowance, byte_cap, repair, room
from farspan.jobs.api import GOES_ON, Finding, Plan
from farspan.jobs.commands import Follow, Promise, Withdraw
from farspan.jobs.cutting import make_cut
from farspan.jobs.decisions import deadline_outcome
from farspan.jobs.history_sync import HistorySync
from farspan.jobs.holdups import Holdup
from farspan.jobs.planning import worth_measuring
from farspan.jobs.protocol import RECALL, REPORT, Capacity, Outcome, Report, Stage, Timing
from farspan.jobs.roll_call import RollCall
from farspan.jobs.site import RETRY_S, SiteServices
from farspan.jobs.state import Job
from farspan.runtime.order import Order, Progress
from farspan.specs import Cut, Guarantee
from farspan.versions.api import Loss, Manifest

MAX_INTERNAL_ERRORS = 3  # unexpected errors on one leader before the job fails
DEADLINE_GRACE_S = 2.0  # lets the home's own refusal, which knows more, arrive first
MEASURE_TIMEOUT_S = 3.0
MAX_TROUBLE_LENGTH = 500
LATE_S = 2.0  # a commit that comes so long after the hold may have been held up
RECALL_S = 30.0  # for the home's word on a job from a backup, whose deadline may be long past

logger = logging.getLogger(__name__)


class Participant:
    """Works for one job until the site can forget it."""

    def __init__(self, site: SiteServices, history: HistorySync, name: str) -> None:
        self._site = site
        self._history = history
        self._remembered = False  # every other site has a mark from after the cut
        self._name = name
        self.stage = Stage.JOINED
        self._cut: Cut | None = None
        self._losses: tuple[Loss, ...] = ()
        self._capacity: Capacity | None = None
        self._offer = Offer(None, None)
        self._receipt: Receipt | None = None
        self._digest: str | None = None
        self._reads: float | None = None
        self._wanted_outcome: Outcome | None = None
        self._internal_errors = 0
        self._overdue_s = 0.0  # when it saw the deadline pass, which is later after a suspension
        self.exchange: Exchange | None = None
        self._total_privacy: Guarantee | None = None
        self.needs_bytes = 0
        self._returned = (0, 0)
        self.progress: Progress | None = None
        self.doing = "joining"
        self.obstacle: Finding | None = None  # what it needs from people before it can cut
        self._since_s = time.monotonic()
        self.trouble: str | None = None  # the error that it is trying again after
        self.holdup = Holdup(self._look_for_holdup)
        self.roll_call = RollCall(site, name, self.waiting_for)
        self._timing = Timing(0, None)  # the home's latest
        self.decision_shared = not self._at_home or not site.peers
        """Whether a second site is known to have the decision."""

    @property
    def _job(self) -> Job:
        return self._site.state.job(self._name)

    @property
    def _at_home(self) -> bool:
        return self._job.definition.home == self._site.name

    @property
    def _sites(self) -> list[str]:
        return self._site.sites_of(self._job.definition.request)

    def report(self) -> Report:
        recalls, returned_bytes = self._returned
        return Report(
            job=self._name,
            submitted_us=self._job.definition.submitted_us,
            stage=self.stage,
            cut=self._cut,
            losses=self._losses,
            total_privacy=self._total_privacy,
            capacity=self._capacity,
            allowance=self._offer.allowance,
            repeated=self._offer.repeated,
            receipt=self._receipt,
            digest=self._digest,
            reads=self._reads,
            outcome=self._job.outcome or self._wanted_outcome,
            holdup=self.holdup.lasting(),
            needs_bytes=self.needs_bytes,
            sent_bytes=self._site.border.sent_bytes(self._name),
            recalls=recalls,
            returned_bytes=returned_bytes,
            fenced=self._job.fenced,
        )

    def waiting_for(self) -> dict[str, float]:
        """The sites whose messages are overdue, in seconds."""
        return self.exchange.waiting_for() if self.exchange else {}

    def is_working(self) -> bool:
        return bool(self.doing == "computing" and self.progress and self.progress.working)

    def awaited(self) -> dict[str, float]:
        """As `waiting_for`, but without the sites that are known only to wait too."""
        return self.roll_call.awaited(self.is_working())

    def lack_of_memory(self) -> Finding | None:
        if not (self.doing == "computing" and self.progress and self.progress.behind):
            return None
        site, ahead = self._site.name, ", ".join(self.progress.behind)
        advice = "It goes on by itself. More `memory_bytes` lets more jobs run at once."
        return Finding("queue", site, f"site {site} has no memory for it beside {ahead}", advice)

    def error(self) -> Finding | None:
        """What it is trying again after."""
        site = self._site.name
        if trouble := self.trouble or (self.progress and self.progress.trouble):
            cause = f"site {site} tries again after: {trouble[:MAX_TROUBLE_LENGTH]}"
            return Finding("error", site, cause, GOES_ON)
        return None

    def _look_for_holdup(self) -> Finding | None:
        return self.obstacle or self.error() or self.lack_of_memory()

    def hear(self, timing: Timing) -> None:
        self._timing = max(self._timing, timing, key=lambda each: each.age_us)

    def holdups(self) -> list[Finding]:
        """Away from the home: the other sites' as the home last told them, and this site's."""
        own = self.holdup.lasting()
        others = [each for each in self._timing.holdups if each.subject != self._site.name]
        return sorted([*others, own] if own else others, key=lambda each: each.subject)

    def idle_s(self) -> float:
        """The time since it reached its present stage."""
        return time.monotonic() - self._since_s

    async def run(self) -> None:
        """Return once the job has ended here, and its version carries its account."""
        await race(self._keep_allowed(), self._run_to_end(), self._keep_reporting())

    async def _run_to_end(self) -> None:
        site = self._site
        if not (self._job.outcome or self._job.presumed):
            ended = site.until(lambda: self._job.outcome or self._job.presumed)
            watching = self.holdup.watch(site.changed.fire), self.roll_call.watch()
            resolving = absence.resolve_once_deposed(site, self._name)
            await race(self._keep_working(), *watching, resolving, ended)
        if self._job.outcome is None:
            await self._ask_how_it_ended()
        if self._job.committed:  # a deposed home revokes a commit that no other site takes
            site.border.close(self._name)
            self.exchange, self.doing = None, "waiting for a second site to have the decision"
            await site.until(lambda: self.decision_shared or not self._job.committed)
        committed = self._job.committed
        await self._end()
        await site.until(lambda: self._job.account or self._job.committed != committed)
        if self._job.committed != committed:  # its home had lost the decision, and has it back
            await self._end()
            await site.until(lambda: self._job.account)
        if account := self._job.account:
            await allowance.note_spent(site, self._job)
            await self._amend(**account.figures())

    async def _ask_how_it_ended(self) -> None:
        """After a loss. The job may have committed in the history that this site has lost."""
        site = self._site
        self._wanted_outcome, self.doing = self._job.presumed, "asking how the job ended"
        site.changed.fire()
        if not (self._at_home or await site.until(lambda: self._job.outcome, RECALL_S)):
            await race(self._watch_deadline(), site.until(lambda: self._job.outcome))
        await site.until(lambda: self._job.outcome)

    def _limits(self) -> tuple[str, int, int]:
        """The submitter, the allowance and the reserve, as the border takes them."""
        job, sites = self._job, len(self._sites)
        allowance = job.allowances[self._site.name]
        return job.definition.submitter, allowance, byte_cap.reserve(sites, self._at_home)

    async def _keep_allowed(self) -> None:
        """Pass each grant and recall on to the meter, whatever the job is doing."""
        site, border = self._site, self._site.border
        while True:
            limits, recalls = self._limits(), self._job.recalls
            border.begin(self._name, self._job.definition.submitted_us)
            border.allow(self._name, *limits)
            if recalls:
                self._returned = await border.give_back(self._name, recalls)
                site.changed.fire()
            await site.until(lambda: (self._limits(), self._job.recalls) != (limits, recalls))  # noqa: B023

    async def _keep_reporting(self) -> None:
        """Tell the home of each change at once. It also asks now and then, in case one is lost."""
        site = self._site
        home = self._job.definition.home

        def setbacks() -> object:
            return site.state.history.heard_from(home).setbacks  # one may have lost it the job

        def to_report() -> object:
            state = self.stage, self._wanted_outcome, self.holdup.lasting()
            return *state, self.needs_bytes, self._returned, setbacks()

        told: object = (Stage.JOINED, None, None, 0, (0, 0), setbacks())
        backoff = Backoff(RETRY_S)
        while True:
            await site.until(lambda: not self._at_home and to_report() != told)  # noqa: B023
            telling = to_report()
            try:
                if not await site.call(home, REPORT, self.report(), self._name, backoff):
                    await self._recall()
                told, backoff = telling, Backoff(RETRY_S)
            except FarspanError as error:
                if not isinstance(error, Unavailable | NotReady):
                    logger.warning("job %s: the home did not take a report: %s", self._name, error)
                    backoff.note_try()
                await backoff.wait(RETRY_S)

    async def _recall(self) -> None:
        """The home has closed the job, or lost it. Either way, it knows how the job ends."""
        site, job = self._site, self._job
        if job.account is None:
            ended = await site.call(
                job.definition.home, RECALL, job.directive(site.name), self._name
            )
            await site.propose(Follow(site.name, ended, 0, site.host.now_us()))

    async def _keep_working(self) -> None:
        """Work until cancelled, or until the site cannot go on and has said so."""
        while self._wanted_outcome is None:
            try:
                await race(self._work(), self._watch_deadline())
            except Exception as error:
                self._wanted_outcome = self._outcome_of(error)
                if self._wanted_outcome is None:
                    await asyncio.sleep(RETRY_S)
        self.doing = "waiting for the home to end the job"
        self._site.changed.fire()
        await self._site.propose(Withdraw(self._name, self._wanted_outcome))
        await self._site.until(lambda: self._job.outcome)

    def _outcome_of(self, error: BaseException) -> Outcome | None:
        """The ending that an error asks for, or None to try again."""
        while isinstance(error, BaseExceptionGroup):
            error = (error.subgroup(Refused) or error).exceptions[0]
        site = self._site.name
        if isinstance(error, Unavailable | NotReady | OSError):
            if self.trouble != str(error):
                logger.warning("job %s tries again after: %s", self._name, error)
            self.trouble = str(error)
            return None
        forecast = self.progress and self.progress.forecast
        if forecast and self._job.definition.request.forecast:
            return Outcome("cancelled", f"only a forecast: {forecast}", forecast=forecast)
        if isinstance(error, FarspanError) and type(error) is not FarspanError:
            named = f"site {site}" in str(error)
            return Outcome("refused", str(error) if named else f"site {site}: {error}")
        logger.error("job %s met an unexpected error", self._name, exc_info=error)
        self._internal_errors += 1
        if self._internal_errors < MAX_INTERNAL_ERRORS:
            return None
        # The error's text stays in this site's log, since nobody has checked what it reveals.
        node = self._site.host.config.node
        return Outcome(
            "failed",
            f"site {site} met an internal error ({type(error).__name__}) {MAX_INTERNAL_ERRORS} "
            f"times; see the log of its node {node}",
        )

    async def _watch_deadline(self) -> None:
        """A site that cannot hear the home still ends the job, unless it may have committed."""
        site = self._site
        due_us = (
            await site.clocks.passed_by(self._job.accepted)
        ).us + self._job.definition.allowed_us
        while (left_s := (due_us - site.host.steady().us) / 1e6) > 0:
            await asyncio.sleep(min(left_s, 5.0))
        self._overdue_s = self._overdue_s or time.monotonic()
        await asyncio.sleep(max(0.0, self._overdue_s + DEADLINE_GRACE_S - time.monotonic()))
        await site.await_check()
        awaited = sorted(self.awaited())
        holdups = self.roll_call.absences() or self.holdups()
        await site.propose(Withdraw(self._name, deadline_outcome(self._job, awaited, holdups)))
        await site.until(lambda: self._job.outcome)

    async def _work(self) -> None:
        site, definition = self._site, self._job.definition
        if (arithmetic := site.host.log.arithmetic()) != definition.arithmetic:
            raise Refused(
                f"site {site.name} has arithmetic {arithmetic}, and the job was submitted under "
                f"{definition.arithmetic}; install the same release at every site, and submit again"
            )
        absence.check_consent(site, self._name)
        exchange = self.exchange = site.border.exchange(self._name, *self._limits())
        await race(
            self._cut_and_compute(exchange),
            self._watch_bytes(exchange),
            agreement.watch_dataset(site, self._name),
            agreement.copy_items_of_absent_owner(site, self._name),
            absence.watch_consent(site, self._name),
        )

    async def _cut_and_compute(self, exchange: Exchange) -> None:
        site = self._site
        cut = self._cut = await make_cut(site, self._job, self._note_step)
        if self._job.plan is None:
            await both(self._measure_links(), self._check_room(cut))
        if self._job.plan is None:
            asked = self._job.definition
            self._offer = allowance.offer(
                site, self._name, asked.model.spec, asked.request, asked.parent, cut
            )
        self._capacity = site.capacity(cut)
        self._reach(Stage.CUT, "waiting for the plan")
        await site.until(lambda: self._job.plan)
        await race(
            self._compute(exchange, cut),
            exchange.damaged(),  # a site waits for that message, and starting over makes it again
            self._watch_cut(cut),
            self._tell_history(),
        )

    async def _tell_history(self) -> None:
        """It takes a round trip, so it runs beside the computing."""
        if not self._remembered:
            await self._history.tell_all(self._name)
            self._remembered = True
            self._site.changed.fire()
        await asyncio.Event().wait()

    def _note_step(self, doing: str, obstacle: Finding | None) -> None:
        self.doing, self.obstacle = doing, obstacle

    async def _check_room(self, cut: Cut) -> None:
        site, asked = self._site, self._job.definition
        warm = site.starts_from(asked.request, asked.parent)
        job = room.demand_of(site, asked.model.spec, asked.request, warm, asked.estimate_bytes)
        await room.admit(site, cut, job)

    async def _measure_links(self) -> None:
        site = self._site
        if worth_measuring(self._job.definition.estimate_bytes, len(self._sites)):
            self.doing = "measuring its links"
            measuring = site.border.measure(self._name, self._job.definition.request.without)
            await race(measuring, asyncio.sleep(MEASURE_TIMEOUT_S))

    async def _watch_cut(self, cut: Cut) -> None:
        while True:
            self._site.rows.check_cut(cut)
            await self._site.host.log.changed()

    async def _watch_bytes(self, exchange: Exchange) -> None:
        """When a send waits for bytes, report its need. The home grants it or refuses the job."""
        site = self._site
        while True:
            self.needs_bytes = max(self.needs_bytes, await exchange.exhausted())
            site.changed.fire()
            await site.until(lambda: self._job.allowances[site.name] >= self.needs_bytes)
            exchange.allow(self._job.allowances[site.name])
            await asyncio.sleep(0)

    async def _compute(self, exchange: Exchange, cut: Cut) -> None:
        """Hold the version, then go on serving the sites that still need this one's messages."""
        site, definition, plan = self._site, self._job.definition, self._job.plan
        assert plan is not None
        self._order(plan, cut)  # which checks the plan
        self.doing = "comparing its history with the other sites"
        await site.until(lambda: self._history.checked(site.peers_of(definition.request)))
        allowance.check_remembered(site, self._job)
        self.doing = f"waiting for the new items of dataset {cut.dataset}"
        await site.until(lambda: agreement.columns_here(site, definition) >= plan.columns)
        digest = site.rows.store.state.ledger(cut.dataset).digest_at(plan.columns)
        if cut.columns < plan.columns and site.name not in definition.request.keep_previous_cut:
            await site.rows.widen_cut(self._name, plan.columns)
            cut = self._cut = replace(cut, columns=plan.columns)
        if definition.parent is not None:
            await self._obtain_parent(definition.parent)
        order = self._order(plan, cut)  # which depends on the parent's manifest
        if order.forecast and (order.warm or not plan.allowance.usual):
            raise Refused("only a cold job with a private site has a cost to forecast")
        self.doing = "computing"
        failpoint("jobs.before_run")
        solution, blocks = await site.engine.run(order, exchange, self._note)
        if order.forecast:
            raise Refused("the job ended without a forecast")
        manifest = Manifest(
            model=order.model,
            version=definition.version,
            job=self._name,
            settings=order.settings,
            solution=solution,
            digests=[block.digest for block in blocks],
            model_id=definition.model.id,
            dataset_id=definition.meant.id,
            catalogue_digest=digest,
            parent=order.parent,
            warm=order.warm,
            coordinator=plan.coordinator,
            kept_previous_cut=sorted(definition.request.keep_previous_cut),
            absent_sites=list(order.absent),
            retired_sites=sorted(site.state.membership.retired()),
            timeline={site.name: self.progress.timeline if self.progress else []},
        )
        await site.until(lambda: self._remembered)
        self._losses = site.state.history.losses
        standing = site.engine.budget.standing(cut.dataset)
        if standing and standing.total and solution.privacy:
            self._total_privacy = allowance.total_with_absent(site, definition, standing.total)
        failpoint("jobs.before_hold")
        await site.versions.hold(manifest, blocks, site.state.void_numbers(definition.model))
        await site.propose(Promise(self._name))
        failpoint("jobs.after_hold")
        if self._job.promised:
            identity = msgspec.msgpack.encode([solution, manifest.digests, digest])
            self._digest = hashlib.sha256(identity).hexdigest()
            self._reads = round(sum(phase.reads for phase in manifest.timeline[site.name]), 1)
            self._reach(Stage.HELD, "waiting for the home to commit")
        await asyncio.Event().wait()

    async def _obtain_parent(self, number: int) -> None:
        site, definition = self._site, self._job.definition
        self.doing = f"copying version {number}"
        try:
            await repair.obtain(site, definition, number)
        except repair.Nowhere:
            raise Refused(
                f"site {site.name} lacks version {number}, which the job starts from, and no site "
                "has it; submit a new job, if need be with `--parent none`"
            ) from None
        if parent := site.versions.manifest(definition.model_name, number):
            agreement.check_parent(site.rows.store.state.ledger(definition.dataset), parent)

    def _order(self, plan: Plan, cut: Cut) -> Order:
        definition, sites = self._job.definition, self._sites
        if sorted(plan.shares) != sites:
            raise Refused(
                f"site {self._site.name} knows the sites {sites}, and the job's home knows "
                f"{sorted(plan.shares)}; see `farspan site list` at both, and submit again"
            )
        return Order(
            job=self._name,
            sites=sites,
            absent=definition.request.without,
            coordinator=plan.coordinator,
            shares=[plan.shares[site] for site in sites],
            model=definition.model.spec,
            settings=definition.request.settings,
            columns=plan.columns,
            cut=cut,
            arithmetic=definition.arithmetic,
            parent=definition.parent,
            warm=self._site.starts_from(definition.request, definition.parent),
            allowance=plan.allowance,
            repeat=plan.repeat,
            restart=allowance.restarts(self._site, definition.request, definition.parent),
            forecast=definition.request.forecast,
            all_decide=plan.all_decide,
            secure=plan.secure,
            submitted_us=definition.submitted_us,
        )

    def _note(self, progress: Progress) -> None:
        before = self.progress
        if not before or (before.phase, before.round) != (progress.phase, progress.round):
            self.trouble = None
        self.progress = progress

    def _reach(self, stage: Stage, doing: str) -> None:
        if stage > self.stage:  # a new try that gets only as far as the last has mended nothing
            self.stage, self.trouble = stage, None
        self.doing = doing
        self.obstacle = None
        self._since_s = time.monotonic()
        self._site.changed.fire()

    async def _end(self) -> None:
        site, definition, outcome = self._site, self._job.definition, self._job.outcome
        assert outcome is not None
        site.border.close(self._name)
        self.exchange = self.obstacle = None
        if outcome.committed:
            self.doing = "publishing"
            await site.rows.keep_cut(self._name)
            with contextlib.suppress(repair.Nowhere):  # every site has retired it since
                await self._publish(outcome)
            with contextlib.suppress(NotFound):  # a wiped site may still lack the dataset
                self._capacity = site.capacity(definition.dataset)  # with measured links
        else:
            await site.versions.discard(self._name)
            self._wanted_outcome = outcome
            self._receipt = await allowance.receipt(site, self._job)
        self._reach(Stage.ENDED, "done")
        await site.rows.release(self._name)

    async def _publish(self, outcome: Outcome) -> None:
        site, definition = self._site, self._job.definition
        if site.state.deleted(self._job):
            return
        if not site.versions.manifest(definition.model_name, definition.version):
            await site.rows.release(self._name)  # the copy may have to wait for another site
        await repair.obtain(site, definition, definition.version)
        aged = (site.name, *definition.request.keep_previous_cut)
        cutoff_us = min(outcome.cuts[each].time_us for each in aged)
        if definition.request.wait_for_seal:  # no site cut before the submission, by any clock
            earliest_us = min(cut.time_us for cut in outcome.cuts.values())
            submitted_us = min(self._job.cutoff_us, self._job.submitted_us)
            cutoff_us = min(cutoff_us, max(earliest_us, submitted_us))
        cutoff_us = min(cutoff_us, (await site.host.clock.read()).most_us)  # a log may be ahead
        await self._amend(
            cuts=outcome.cuts,
            empty_sites=sorted(name for name, cut in outcome.cuts.items() if cut.empty_night),
            cutoff_us=cutoff_us,
            losses=list(outcome.losses),
            total_privacy=outcome.total_privacy,
        )
        if not self._at_home and (self.stage < Stage.HELD or self.idle_s() > LATE_S):
            with contextlib.suppress(FarspanError):  # an admin may have rolled it back since
                await site.trade_choices(definition.home)
        failpoint("jobs.before_publish")
        await site.versions.publish(definition.model_name, definition.version)
        failpoint("jobs.after_publish")

    async def _amend(self, **fields: object) -> None:
        versions, definition = self._site.versions, self._job.definition
        manifest = versions.manifest(definition.model_name, definition.version)
        if manifest and manifest.job == self._name:
            assert self._job.outcome is not None
            solution = manifest.solution.with_reads(self._job.outcome.reads)
            await versions.amend(replace(manifest, solution=solution, **fields))

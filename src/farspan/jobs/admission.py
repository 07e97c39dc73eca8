"""The leader's handling of submissions, cancellations and dry runs."""

import math
from time import monotonic

from farspan.concurrency import wait_at_most
from farspan.errors import BadInput, Conflict, NotFound, NotReady, Refused, Unavailable
from farspan.failpoints import failpoint
from farspan.jobs import absence, byte_cap, night_rules, votes
from farspan.jobs.api import JobRequest, Prediction
from farspan.jobs.commands import Accept, Decide, Recollect, Withdraw
from farspan.jobs.protocol import CANCEL, SUBMIT, Directive, Outcome, Submission
from farspan.jobs.reach import unless_down
from farspan.jobs.runner import JobRunner
from farspan.jobs.site import CALL_TIMEOUT_S, SiteServices
from farspan.jobs.sizing import Sizing

JOIN_WAIT_S = 2.5
"""How long a submission waits for the sites to join. Those that do cut before it returns."""


class Admission:
    """Acts at the model's home, or passes the request on to it."""

    def __init__(self, site: SiteServices, runner: JobRunner) -> None:
        self._site = site
        self._runner = runner
        self._sizing = Sizing(site)
        site.serve(SUBMIT, self._accept_for)
        site.serve(CANCEL, self._cancel_for)

    async def submit(self, submission: Submission) -> None:
        """Return once the job is in this site's log."""
        site = self._site
        self._runner.start_new_jobs()
        if not site.state.find(submission.job):
            await self._await_catching_up(submission.request)  # it may have lost it
        if not site.state.find(submission.job):
            await self.check_takes_jobs()
            if submission.request.without:
                absence.check_request(site, submission.request)
                await absence.learn_model(site, submission.request)
        home = absence.home_of(site, submission.request)
        if home == site.name:
            await self.accept(submission)
        elif job := site.state.submitted(submission):
            # A repeat: this site has joined, but the home may still be waiting for others.
            age_s = max(0, site.host.now_us() - job.submitted_us) / 1e6
            if age_s < JOIN_WAIT_S:
                await site.until(lambda: job.outcome, JOIN_WAIT_S - age_s)
        else:
            timeout_s = CALL_TIMEOUT_S + JOIN_WAIT_S
            call = site.border.call(
                home, SUBMIT, submission, job=submission.job, timeout_s=timeout_s
            )
            cause = f"the model's home, site {home}, is unreachable"
            if closed := await unless_down(site, home, call, cause):
                await site.propose(Recollect([closed]))
            if not await site.until(lambda: site.state.find(submission.job), JOIN_WAIT_S):
                raise Unavailable(f"site {home} took job {submission.job}, but has not sent it yet")

    async def _await_catching_up(self, request: JobRequest) -> None:
        await self._site.until(lambda: self._site.state.is_caught_up(request.without), JOIN_WAIT_S)

    async def check_takes_jobs(self) -> None:
        """Just after a start, it gives the other sites a moment to say that a home has moved."""
        site = self._site
        enough = votes.enough_to_hear(len(site.sites))
        heard = site.host.log.until(lambda: len(site.peers) - len(site.unchecked_by()) >= enough)
        await wait_at_most(heard, max(0.0, site.started()[1] + JOIN_WAIT_S - monotonic()))
        self._check_site()

    def _check_site(self) -> None:
        site = self._site
        if refusal := site.state.refusal():
            raise Refused(refusal.reason)
        if site.name not in site.sites:
            raise Refused(
                f"site {site.name} is not one of the federation's: {', '.join(site.sites)}"
            )
        if unknown := sorted(set(site.sites) - set(site.host.config.sites)):
            raise Refused(
                f"the configuration of site {site.name} lacks site {', '.join(unknown)}, and no "
                "job is computed without its rows; put it back, or run `farspan site retire`"
            )

    async def _accept_for(self, peer: str, submission: Submission) -> Directive | None:
        self._runner.start_new_jobs()
        await absence.check_decides(self._site, submission.request, peer)
        closed = self._site.state.closed.get(submission.job)
        await self.accept(submission)
        return closed.directive(peer) if closed else None

    async def accept(self, submission: Submission) -> None:
        """At the site that decides. The home moves last, so that no refusal leaves it moved."""
        site = self._site
        if not site.state.submitted(submission):
            await self._await_catching_up(submission.request)
            self._check_site()
            self._check_request(request := submission.request)
            kept = await self._hear_majority(request) if request.without else None
            warm = site.starts_from(request, self._parent(request, kept))
            sized = await self._sizing.size_up(request, warm)
            await absence.take_over(site, request)
            now_us = (await site.host.clock.read()).most_us
            command = self._acceptance(submission, self._parent(request, kept), now_us, *sized)
            failpoint("jobs.before_accept")
            await site.propose(command)
            failpoint("jobs.after_accept")
            self._runner.start_new_jobs()
        if decider := self._runner.deciders.get(submission.job):
            await site.until(decider.all_joined, JOIN_WAIT_S)

    async def _hear_majority(self, request: JobRequest) -> set[int]:
        """Learn the job's sites' latest version. Returns the versions that they keep."""
        site, name = self._site, request.model
        kept = await absence.canvass(site, request)

        def unheard() -> int | None:
            return site.state.backlog.unheard(name, site.peers_of(request))

        if not await site.until(lambda: not unheard(), JOIN_WAIT_S):
            raise NotReady(site.behind_words(name, unheard(), "try again"))
        model, unserved = site.state.model(name), self._unserved(request)
        if cause := night_rules.objection(site.state, model, request, unserved):
            raise Refused(cause)
        return kept

    def _unserved(self, request: JobRequest) -> tuple[int, ...]:
        """The versions since its night that are held back, rolled back or overtaken."""
        state, versions, name = self._site.state, self._site.versions, request.model
        jobs = night_rules.jobs_since(state, state.model(name), request.wait_for_seal)
        return tuple(
            number
            for number in (job.definition.version for job in jobs)
            if versions.published(name, number)
            if versions.unserved(name, number) or versions.rolled_back(name, number)
        )

    def _acceptance(
        self,
        submission: Submission,
        parent: int | None,
        now_us: int,
        estimate_bytes: int,
        cap_bytes: int,
    ) -> Accept:
        site, request = self._site, submission.request
        model, sites = site.state.model(request.model), site.sites_of(request)
        if model.home != site.name:
            raise Unavailable(f"site {model.home} is now the home of model {request.model}")
        dataset = site.rows.dataset(model.spec.dataset)
        return Accept(
            submission=submission,
            dataset_owner=dataset.owner,
            parent=parent,
            cap_bytes=cap_bytes,
            estimate_bytes=estimate_bytes,
            columns=dataset.columns,
            arithmetic=site.host.log.arithmetic(),
            allowances=byte_cap.first_allowances(cap_bytes, sites),
            plan=None,
            queue_limit=site.host.config.limits.max_queued_jobs,
            now_us=now_us,
            accepted=site.host.steady(),
            windowed=bool(dataset.window_days),
            meant=dataset.meant,
            term=model.term,
            unserved=self._unserved(request) if request.without else None,
            passes=True,
        )

    def _check_request(self, request: JobRequest) -> None:
        absence.check_request(self._site, request)
        if (asked := request.allowance) and not 0 < asked.usual <= asked.most < math.inf:
            raise BadInput(f"an allowance needs 0 < usual <= most, unlike {asked}")

    def _parent(self, request: JobRequest, kept: set[int] | None = None) -> int | None:
        """A job starts afresh if only absent sites have the version that an admin has chosen."""
        versions = self._site.versions
        if isinstance(request.parent, str):
            latest = self._latest(request.model) if request.parent == "latest" else None
            chosen = versions.awaited().get(request.model)
            return (
                None if chosen and kept is not None and chosen.to == latest not in kept else latest
            )
        deleted = request.parent < self._site.state.model(request.model).first_version
        if deleted or not versions.published(request.model, request.parent):
            raise NotFound(f"model {request.model} has no version {request.parent} to start from")
        versions.check_parent(request.model, request.parent)
        return request.parent

    def _latest(self, model: str) -> int | None:
        """After a loss, the other sites may have a later version than this one."""
        versions, wanted = self._site.versions, self._site.state.wanted.get(model)
        if wanted and versions.lacks(model, wanted.number):
            return wanted.number
        latest = versions.latest(model) or 0
        return latest if latest >= self._site.state.model(model).first_version else None

    async def cancel(self, request: tuple[str, str]) -> None:
        """Cancel a job on someone's behalf, unless it has ended; without the home, if it can."""
        site, (name, by) = self._site, request
        self._runner.start_new_jobs()
        home = site.state.job(name).definition.home
        outcome = _cancelled(by)
        await site.propose(Decide(name, outcome) if home == site.name else Withdraw(name, outcome))
        if site.state.job(name).outcome is None:
            cause = f"only the model's home, site {home}, can now end job {name}"
            await unless_down(site, home, site.call(home, CANCEL, request, name), cause)
            if not await site.until(lambda: site.state.job(name).outcome, CALL_TIMEOUT_S):
                raise Unavailable(f"site {home} has not yet said how job {name} ended")

    async def _cancel_for(self, peer: str, request: tuple[str, str]) -> None:
        name, by = request
        if self._site.state.job(name).definition.home != self._site.name:
            raise Conflict(f"site {peer} has another job named {name}")
        await self._site.propose(Decide(name, _cancelled(by)))

    async def dry_run(self, request: JobRequest) -> Prediction:
        self._runner.start_new_jobs()
        self._check_request(request)
        warm = self._site.starts_from(request, self._parent(request))
        return await self._sizing.dry_run(request, warm)


def _cancelled(by: str) -> Outcome:
    return Outcome("cancelled", f"cancelled by {by}")

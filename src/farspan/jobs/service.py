"""The model and job endpoints. Any node answers them, asking its leader where it must."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import Annotated, Any

from aiohttp import web
from msgspec import Meta
from msgspec.structs import replace

from farspan.border.service import Border
from farspan.concurrency import wait_at_most
from farspan.errors import Conflict, Refused, Unavailable
from farspan.jobs import closings, repair
from farspan.jobs.absence import ABSENTEES, Absence
from farspan.jobs.admission import Admission
from farspan.jobs.api import (
    MAX_WAIT_S,
    NIGHT_S,
    SURVEY_S,
    Finding,
    JobRequest,
    JobStatus,
    ModelStatus,
    Night,
    Prediction,
    Spread,
    Why,
)
from farspan.jobs.briefing import Briefing
from farspan.jobs.catch_up import CatchingUp
from farspan.jobs.change_memory import ChangeMemory
from farspan.jobs.choices import Choices
from farspan.jobs.declarations import Declarations
from farspan.jobs.deletion import Forks, delete_dataset, delete_model
from farspan.jobs.erasure_memory import ErasureMemory
from farspan.jobs.extension import Extensions
from farspan.jobs.inspector import Inspector
from farspan.jobs.models import create_model, set_limits
from farspan.jobs.nights import NIGHT, Asked, Nights, name_of
from farspan.jobs.notes import Notes
from farspan.jobs.overlap_memory import OverlapMemory
from farspan.jobs.protocol import CANCEL, SUBMIT, Submission
from farspan.jobs.reach import known_down
from farspan.jobs.refusals import Refusals
from farspan.jobs.renewal import RENEW, Renewal, past_deleted
from farspan.jobs.rivals import RIVALS, Rivals
from farspan.jobs.runner import JobRunner
from farspan.jobs.site import LEADER_TIMEOUT_S, Engine, SiteServices
from farspan.jobs.site_routes import SiteRoutes, who
from farspan.jobs.status import status_of
from farspan.jobs.why import explain
from farspan.jobs.witnessing import Witnessing
from farspan.rows.service import RowService
from farspan.sitelog.host import Host
from farspan.specs import ModelSpec, Spec
from farspan.transport.api import Method
from farspan.transport.http import ANY_CLIENT, json_response, path_name, query, read_json
from farspan.versions.service import VersionService

GLANCE_TIMEOUT_S = 1.0
SYNC_TIMEOUT_S = 4.0  # outlasts an election, yet lets the client of a cut-off node move on
SWEEP_S = 60.0

STATUS: Method[str, JobStatus] = Method("jobs.status", str, JobStatus)
WHY: Method[str, Why] = Method("jobs.why", str, Why)
DRY_RUN: Method[JobRequest, Prediction] = Method("jobs.dry_run", JobRequest, Prediction)


class _Wait(Spec, frozen=True, kw_only=True):
    wait_s: Annotated[float, Meta(ge=0, le=MAX_WAIT_S)] = 0.0


class _Listing(Spec, frozen=True, kw_only=True):
    model: str | None = None
    limit: Annotated[int, Meta(ge=1)] = 50


async def _read_request(request: web.Request) -> JobRequest:
    """With its absent sites in one order, so that a repeat is equal."""
    asked = await read_json(request, JobRequest)
    return replace(asked, without=tuple(sorted(set(asked.without))))


class JobService:
    """Wires this package into a node."""

    def __init__(
        self, host: Host, rows: RowService, versions: VersionService, border: Border, engine: Engine
    ) -> None:
        self._host = host
        site = self._site = self.site = SiteServices(host, rows, versions, border, engine)
        runner = JobRunner(site)
        admission, inspector = Admission(site, runner), Inspector(site, runner)
        self._declarations = Declarations(site, runner)
        self.erasures = ErasureMemory(site)
        self.notes = Notes(site, lambda: self.erasures.secret)
        OverlapMemory(site, self.notes, self.erasures)
        self.changes = ChangeMemory(site, self.notes, self.erasures)
        Witnessing(site, self.erasures, self.changes)
        self.refusals = Refusals(site)
        self.sites = SiteRoutes(site)
        Extensions(site)
        CatchingUp(site, self.erasures, self.changes)
        Absence(site)
        Briefing(site)
        Nights(site, admission, Renewal(site))
        Rivals(site)
        Choices(site)
        closings.Closings(site)
        Forks(site)
        repair.serve(site)
        versions.track_jobs(self._parents)
        host.keep_running("jobs.sweep", self._keep_swept)

        host.rpc.serve(SUBMIT, admission.submit)
        host.rpc.serve(CANCEL, admission.cancel)
        host.rpc.serve(DRY_RUN, admission.dry_run)
        host.rpc.serve(STATUS, inspector.status)
        host.rpc.serve(WHY, inspector.why)

        route = host.api.route
        route("POST", "/v1/models", "submitter", self._create_model)
        route("GET", "/v1/models", ANY_CLIENT, self._list_models)
        route("GET", "/v1/models/{model}", ANY_CLIENT, self._get_model)
        route("PATCH", "/v1/models/{model}", "admin", self._set_limits)
        route("DELETE", "/v1/models/{model}", "admin", self._delete_model)
        route("DELETE", "/v1/datasets/{dataset}", "admin", self._delete_dataset)
        route("POST", "/v1/datasets/{dataset}/reopen", "admin", self._reopen_dataset)
        route("GET", "/v1/datasets/{dataset}/spread", ANY_CLIENT, self._get_spread)
        route("POST", "/v1/plans", "submitter", self._dry_run)
        route("POST", "/v1/absentees", "submitter", self._absentees)
        route("POST", "/v1/nights", "submitter", self._night)
        route("GET", "/v1/jobs", "submitter", self._list_jobs)
        route("PUT", "/v1/jobs/{job}", "submitter", self._submit)
        route("GET", "/v1/jobs/{job}", "submitter", self._get_job)
        route("POST", "/v1/jobs/{job}/cancel", "submitter", self._cancel)
        route("POST", "/v1/jobs/{job}/renewal", "submitter", self._renewal)
        route("GET", "/v1/jobs/{job}/rivals", "submitter", self._rivals)
        route("GET", "/v1/jobs/{job}/why", "submitter", self._why)

    def models(self) -> list[str]:
        """The names of the models that this node knows, sorted."""
        return sorted(self._site.state.models)

    async def statuses(self, model: str | None = None, limit: int = 50) -> list[JobStatus]:
        """Unfinished jobs, then finished ones, newest first. Works without a leader."""
        state = self._site.state
        jobs = [*reversed(state.open.values()), *reversed(state.closed.values())]
        names = [
            job.definition.job for job in jobs if model in (None, job.definition.request.model)
        ]
        return list(await asyncio.gather(*map(self._status, names[:limit])))

    async def _status(self, name: str) -> JobStatus:
        """Only this node's log can say that a job has ended, so that its readers agree."""
        status = self._logged(name)
        if not status.ended or status.seconds is None:
            with contextlib.suppress(Unavailable):
                live = await self._site.ask_leader(STATUS, name, GLANCE_TIMEOUT_S)
                if live.ended:
                    await self._host.log.sync(GLANCE_TIMEOUT_S)
                return live
        return status

    def _logged(self, name: str) -> JobStatus:
        return status_of(self._site, self._site.state.job(name))

    async def _catch_up(self, known: object) -> None:
        """Before denying that something exists, make sure that this node is not just behind."""
        if not known:
            await self._host.log.sync(SYNC_TIMEOUT_S)

    async def _wait(self, request: web.Request, condition: Callable[[], object]) -> None:
        await wait_at_most(self._host.log.until(condition), query(request, _Wait).wait_s)

    async def _create_model(self, request: web.Request) -> web.Response:
        spec = await read_json(request, ModelSpec)
        await create_model(self._site, spec)
        return json_response(self._declarations.status(spec.name))

    async def _set_limits(self, request: web.Request) -> web.Response:
        name = path_name(request, "model")
        await set_limits(self._site, name, await read_json(request, dict[str, Any]))
        return json_response(self._declarations.status(name))

    async def _delete_model(self, request: web.Request) -> web.Response:
        await delete_model(self._site, path_name(request, "model"))
        return await self._list_models(request)

    async def _delete_dataset(self, request: web.Request) -> web.Response:
        return json_response(await delete_dataset(self._site, path_name(request, "dataset")))

    async def _reopen_dataset(self, request: web.Request) -> web.Response:
        return json_response(await closings.withdraw(self._site, path_name(request, "dataset")))

    async def _list_models(self, _request: web.Request) -> web.Response:
        await self._host.log.sync()
        return json_response([*map(self._declarations.status, self.models())])

    async def _get_model(self, request: web.Request) -> web.Response:
        name = path_name(request, "model")
        return await self._once_spread(request, lambda: self._declarations.status(name))

    async def _get_spread(self, request: web.Request) -> web.Response:
        name = path_name(request, "dataset")
        return await self._once_spread(request, lambda: self._declarations.dataset_spread(name))

    async def _once_spread(
        self, request: web.Request, look: Callable[[], ModelStatus | Spread]
    ) -> web.Response:
        await self._host.log.sync()
        await self._wait(request, lambda: not look().pending_sites)
        if (spread := look()).pending_sites and query(request, _Wait).wait_s:
            down = await known_down(self._site, spread.pending_sites)
            spread = replace(spread, unreachable_sites=down)
        return json_response(spread)

    async def _dry_run(self, request: web.Request) -> web.Response:
        asked, timeout_s = await _read_request(request), SURVEY_S + LEADER_TIMEOUT_S
        return json_response(await self._site.ask_leader(DRY_RUN, asked, timeout_s))

    async def _absentees(self, request: web.Request) -> web.Response:
        return json_response(await self._site.ask_leader(ABSENTEES, await _read_request(request)))

    async def _night(self, request: web.Request) -> web.Response:
        asked = Asked(await read_json(request, Night), who(request))
        try:
            return json_response(await self._site.ask_leader(NIGHT, asked, NIGHT_S))
        except Refused as refusal:
            job = asked.night.request
            await self.refusals.note(Submission(name_of(job), job, asked.submitter), str(refusal))
            raise

    async def _list_jobs(self, request: web.Request) -> web.Response:
        listing = query(request, _Listing)
        await self._host.log.sync(SYNC_TIMEOUT_S)
        return json_response(await self.statuses(listing.model, listing.limit))

    async def _submit(self, request: web.Request) -> web.Response:
        name, asked = path_name(request, "job"), await _read_request(request)
        if self._site.state.find(name):
            await self._host.log.sync()
            name = past_deleted(self._site.state, name)
        submission = Submission(name, asked, who(request))
        try:
            await self._site.ask_leader(SUBMIT, submission)
        except Refused as refusal:
            await self.refusals.note(submission, str(refusal))
            raise
        await self._catch_up(self._site.state.find(name))
        return json_response(await self._status(name))

    async def _renewal(self, request: web.Request) -> web.Response:
        asked = path_name(request, "job"), await _read_request(request)
        return json_response(await self._site.ask_leader(RENEW, asked))

    async def _rivals(self, request: web.Request) -> web.Response:
        return json_response(await self._site.ask_leader(RIVALS, path_name(request, "job")))

    async def _get_job(self, request: web.Request) -> web.Response:
        name = path_name(request, "job")
        await self._catch_up(self._site.state.find(name))
        await self._wait(request, lambda: self._logged(name).final or not self._host.log.leader)
        await self._host.log.sync(SYNC_TIMEOUT_S)
        return json_response(await self._status(name))

    async def _cancel(self, request: web.Request) -> web.Response:
        name = path_name(request, "job")
        await self._site.ask_leader(CANCEL, (name, who(request)))
        await self._host.log.sync()
        outcome = self._site.state.job(name).outcome
        if outcome and outcome.committed:
            raise Conflict(f"job {name} is already committed; `farspan version rollback` undoes it")
        return json_response(await self._status(name))

    async def _why(self, request: web.Request) -> web.Response:
        site, name = self._site, path_name(request, "job")
        try:
            return json_response(await self._site.ask_leader(WHY, name))
        except Unavailable as error:
            if self._host.log.trouble() is None or not site.state.find(name):
                raise
            why = explain(self._logged(name), site.name, {}, [], self._host.now_us())
            cause = f"site {site.name} has no leader: {error}"
            advice = "Start its stopped nodes; `farspan status` lists them."
            why.findings.append(Finding("site", site.name, cause, advice))
            return json_response(why)

    def _parents(self) -> dict[str, tuple[str, int] | None]:
        """The jobs whose staged blocks must be kept, each with the version that it starts from."""
        jobs = self._site.state.open.values()
        definitions = [job.definition for job in jobs if not job.outcome or job.outcome.committed]
        parents = {d.job: (d.model_name, d.parent) if d.parent else None for d in definitions}
        copied = [job.copied_job for job in jobs if job.copied_job]
        copied += [version.job for version in self._site.state.wanted.values()]
        state = self._site.state
        copied += [version.job for model in state.offered for version in state.kept_once(model)]
        return dict.fromkeys(copied) | parents

    def _undecided(self) -> set[str]:
        return {job.definition.job for job in self._site.state.undecided()}

    async def _keep_swept(self) -> None:
        """Drop this node's scratch files when a job ends, and now and then for stragglers."""
        site, log = self._site, self._host.log
        await log.until(lambda: log.caught_up)
        while True:
            with contextlib.suppress(Unavailable):
                await log.sync()
                site.engine.keep_only(self._undecided())
                site.border.keep_only(self._undecided())
            seen = self._undecided()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(SWEEP_S):
                    while seen <= (now := self._undecided()):
                        seen = now
                        await log.changed()

"""Decides which job is a night's, however many schedulers ask, and with whatever deadlines."""

import asyncio
import hashlib
from collections import defaultdict

from msgspec import Struct
from msgspec.structs import replace

from farspan.concurrency import together
from farspan.errors import BadInput, Refused, Unavailable
from farspan.jobs import absence, night_rules
from farspan.jobs.admission import JOIN_WAIT_S, Admission
from farspan.jobs.api import NIGHT_S, JobRequest, Night, NightJob
from farspan.jobs.protocol import Submission
from farspan.jobs.reach import unless_down
from farspan.jobs.renewal import Renewal, first_free
from farspan.jobs.site import CALL_TIMEOUT_S, SiteServices
from farspan.jobs.state import Job
from farspan.specs import Name
from farspan.transport.api import Method

LEAST_S = 3600.0  # for a job that follows a deadline, however short the wait for late sites was
LONGEST_NAME = 60  # of a job, so that a series of them has room for its numbers


class Asked(Struct, frozen=True):
    night: Night
    submitter: str


NIGHT: Method[Asked, NightJob] = Method("jobs.night", Asked, NightJob)
RESEALED: Method[str, bool] = Method("jobs.resealed", Name, bool)
"""Whether a site may have loaded a job's night again since its cut."""


def name_of(request: JobRequest) -> str:
    """MODEL-NIGHT or MODEL-NIGHT-partial. A digest stands for what does not fit."""
    name, ending = f"{request.model}-{request.wait_for_seal}", "-partial" * bool(request.without)
    if len(name + ending) > LONGEST_NAME:
        digest = hashlib.sha256(name.encode()).hexdigest()[:8]
        ending = f"-{digest}-{request.wait_for_seal}"[: LONGEST_NAME // 2] + ending
        name = request.model[: LONGEST_NAME - len(ending)]
    return name + ending


class Nights:
    """Runs on the leader. Any site finds a job that stands, but only the home starts one."""

    def __init__(self, site: SiteServices, admission: Admission, renewal: Renewal) -> None:
        self._site, self._admission, self._renewal = site, admission, renewal
        self._deciding: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)  # by model
        site.host.rpc.serve(NIGHT, self._ask)
        site.serve(NIGHT, self._decide)
        site.serve(RESEALED, self._resealed)

    async def _ask(self, asked: Asked) -> NightJob:
        site, night, request = self._site, asked.night, asked.night.request
        if not request.wait_for_seal or request.without or request.forecast:
            raise BadInput("a night's request needs wait_for_seal, and no `without` or `forecast`")
        await site.host.log.sync()
        await self._admission.check_takes_jobs()
        lacking = replace(request, without=await self._absentees(night))
        if found := await self._standing(replace(night, request=lacking), site.name):
            return found
        if night.overdue and site.state.model(request.model).spec.min_sites:
            self._check_enough(lacking)
            request = replace(lacking, deadline_s=max(request.deadline_s, LEAST_S))
        asked = replace(asked, night=replace(night, request=request))
        if (home := absence.home_of(site, request)) == site.name:
            return await self._decide(home, asked)
        call = site.border.call(home, NIGHT, asked, timeout_s=NIGHT_S / 2)
        found = await unless_down(
            site, home, call, f"the model's home, site {home}, is unreachable"
        )
        if not await site.until(lambda: site.state.find(found.job), JOIN_WAIT_S):
            raise Unavailable(f"site {home} took job {found.job}, but has not sent it yet")
        return found

    async def _absentees(self, night: Night) -> tuple[str, ...]:
        """Nobody is absent before a deadline has passed, be it another scheduler's."""
        site, request = self._site, night.request
        went_on = any(job.definition.request.without for job in self._jobs(request))
        if site.state.model(request.model).spec.min_sites and (night.overdue or went_on):
            return tuple(await absence.absentees(site, request))
        return ()

    def _check_enough(self, request: JobRequest) -> None:
        site = self._site
        present, least = site.sites_of(request), site.state.model(request.model).spec.min_sites
        if site.name not in present:
            raise Refused(f"site {site.name} itself lacks the night {request.wait_for_seal}")
        if least and len(present) < least:
            raise Refused(
                f"without site {', '.join(request.without)}, only {len(present)} of the "
                f"{len(site.sites)} sites have the night {request.wait_for_seal}, and model "
                f"{request.model} needs {least}"
            )
        absence.check_request(site, request)

    async def _decide(self, peer: str, asked: Asked) -> NightJob:
        site, request = self._site, asked.night.request
        await site.host.log.sync()
        await site.settle()
        await absence.check_decides(site, request, peer)
        async with self._deciding[request.model]:
            if found := await self._standing(asked.night, peer):
                return found
            name = first_free(site.state, name_of(request))
            await self._admission.accept(Submission(name, request, asked.submitter))
        return NightJob(name)

    def _jobs(self, request: JobRequest) -> list[Job]:
        """Those of the night that have a version, or may yet, newest first."""
        state = self._site.state
        jobs = night_rules.jobs_of(state, state.model(request.model), request.wait_for_seal)
        return [job for job in jobs if job.committed or not (job.outcome or job.deposed)]

    async def _standing(self, night: Night, asker: str) -> NightJob | None:
        """The job that makes another one needless."""
        site, request = self._site, night.request
        site.state.check_caught_up(request.without)
        for job in self._jobs(request):
            if not _serves(job, request) or self._renewal.is_outdated(job):
                continue
            if job.definition.job == night.awaited:
                return NightJob(job.definition.job)
            sites = self._renewal.fresh_sites(job)
            changed = await together(self._changed_at(s, job, request, asker) for s in sites)
            if not any(changed):
                silent = [each for each, word in zip(sites, changed, strict=True) if word is None]
                return NightJob(job.definition.job, silent)
            if job.committed:
                break
        return None

    async def _changed_at(
        self, where: str, job: Job, request: JobRequest, asker: str
    ) -> bool | None:
        """None if the site cannot say. A new job could not have its rows either.

        Sites go on loading and erasing while a job waits for the last one. So of the sites other
        than the asker's, only one that has loaded the night again outdates an unfinished job.
        """
        if where in request.without:
            return None
        try:
            changed = await self._renewal.changed_at(where, job)
            if changed and not (job.outcome or where == asker):
                name = job.definition.job
                return await self._site.border.call(where, RESEALED, name, timeout_s=CALL_TIMEOUT_S)
            return changed
        except Unavailable:
            if where not in self._site.unreachable():
                raise
            return None

    async def _resealed(self, _peer: str, name: str) -> bool:
        site = self._site
        job, cut = site.state.job(name), site.rows.store.state.pins.get(name)
        seal = site.rows.sealed(job.definition.dataset, job.definition.request.wait_for_seal or "")
        return bool(job.outcome or (cut and not (seal and seal.time_us <= cut.cutoff_us)))


def _serves(job: Job, request: JobRequest) -> bool:
    """Whether it computes the same, from all the sites that the request could have."""
    own = job.definition.request
    limits = {"deadline_s": own.deadline_s, "cap_bytes": own.cap_bytes, "without": own.without}
    if replace(request, **limits) != own:
        return False
    if job.committed:
        return set(own.without) <= set(request.without)
    return own.without == request.without

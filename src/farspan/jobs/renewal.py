"""Finds the id under which to run a job again.

An id is never used twice, since ledgers and accounts go by it. So ID is followed by ID.2, ID.3 ...
"""

import itertools
from collections.abc import Iterator

import msgspec

from farspan.concurrency import together
from farspan.errors import BadInput, Unavailable
from farspan.jobs.api import JobRequest
from farspan.jobs.site import CALL_TIMEOUT_S, SiteServices
from farspan.jobs.state import Job, Jobs
from farspan.specs import Name
from farspan.transport.api import Method

RENEW: Method[tuple[str, JobRequest], str] = Method("jobs.renew", tuple[Name, JobRequest], str)
CHANGED: Method[str, bool] = Method("jobs.changed", Name, bool)
"""Whether a site's rows have changed since its cut for a job."""


def _series(first: str) -> Iterator[str]:
    yield first
    yield from (f"{first}.{number}" for number in itertools.count(2))


def _checked(job: str) -> str:
    try:
        return msgspec.convert(job, Name)
    except msgspec.ValidationError:
        raise BadInput(f"job id {job} would be too long; choose a new id") from None


def past_deleted(state: Jobs, first: str) -> str:
    """The first id of a series that is not that of a deleted model's job."""
    names = _series(first)
    while (job := state.find(name := next(names))) and state.deleted(job):
        pass
    return _checked(name)


class Renewal:
    """Runs on the leader."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        site.host.rpc.serve(RENEW, self._renew)
        site.serve(CHANGED, self._changed_here)

    async def _renew(self, asked: tuple[str, JobRequest]) -> str:
        """The id of the series' last job if that still stands, or else the next."""
        first, request = asked
        await self._site.host.log.sync()
        self._site.state.check_caught_up()
        last, names = None, _series(first)
        while job := self._site.state.find(name := next(names)):
            last = job
        return last.definition.job if last and await self._stands(last, request) else _checked(name)

    async def _stands(self, job: Job, request: JobRequest) -> bool:
        site = self._site
        if job.definition.request != request or site.state.deleted(job):
            return False
        if job.outcome and not (job.committed and sorted(job.outcome.cuts) == site.sites):
            return False
        if request.cutoff_us is not None:
            return True
        fresh = (each for each in site.sites if each not in request.keep_previous_cut)
        return not any(await together(self._changed_at(each, job) for each in fresh))

    async def _changed_at(self, where: str, job: Job) -> bool:
        name = job.definition.job
        try:
            return await self._site.border.call(where, CHANGED, name, timeout_s=CALL_TIMEOUT_S)
        except Unavailable as error:
            if job.outcome is None:
                return False  # the job is waiting for that site anyway
            raise Unavailable(
                f"site {where} cannot say whether its rows have changed since job {name}: {error}"
            ) from error

    async def _changed_here(self, _peer: str, name: str) -> bool:
        site = self._site
        await site.host.log.sync()
        job = site.state.find(name)
        if job and job.outcome:
            known = {loss.found_us for loss in job.outcome.losses}
            lost = any(loss.found_us not in known for loss in site.state.history.losses)
            cut = job.outcome.cuts.get(site.name)
            return lost or cut is None or await site.rows.differs_from(cut)
        cut = site.rows.store.state.pins.get(name)
        return cut is not None and await site.rows.differs_from(cut)

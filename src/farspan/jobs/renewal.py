"""Finds the id under which to run a job again.

An id is never used twice, since ledgers and accounts go by it. So ID is followed by ID.2, ID.3 ...
"""

import itertools
from collections.abc import Iterator
from datetime import date

import msgspec

from farspan.concurrency import together
from farspan.errors import BadInput, NotFound, Unavailable
from farspan.jobs import absence
from farspan.jobs.agreement import columns_here, dataset_of
from farspan.jobs.api import JobRequest
from farspan.jobs.protocol import Count
from farspan.jobs.reach import unless_down
from farspan.jobs.site import CALL_TIMEOUT_S, SiteServices
from farspan.jobs.state import Job, Jobs
from farspan.rows.expiry import has_left
from farspan.rows.state import Ledger
from farspan.specs import Name
from farspan.transport.api import Method
from farspan.versions.gate import past_limits

RENEW: Method[tuple[str, JobRequest], str] = Method("jobs.renew", tuple[Name, JobRequest], str)
CHANGED: Method[tuple[str, int], bool] = Method("jobs.changed", tuple[Name, Count], bool)
"""Whether a site's rows have changed since its cut for a job, given the home's present width."""

JOIN_WAIT_S = 2.0  # for a job that is on its way to a site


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


def first_free(state: Jobs, first: str) -> str:
    """The first id of a series that no job has."""
    return _checked(next(name for name in _series(first) if not state.find(name)))


class Renewal:
    """Runs on the leader. Only a model's home is sure to know of all its jobs."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        site.host.rpc.serve(RENEW, self._renew)
        site.serve(RENEW, self._renew_for)
        site.serve(CHANGED, self._changed_here)

    async def _renew(self, asked: tuple[str, JobRequest]) -> str:
        """The id of the series' last job if that still stands, or else the next."""
        site = self._site
        await site.host.log.sync()
        site.state.check_caught_up(asked[1].without)
        if asked[1].without:
            absence.check_request(site, asked[1])
            await absence.learn_model(site, asked[1])
        home = absence.home_of(site, asked[1])
        if home == site.name:
            return await self._renew_for(home, asked)
        call = site.border.call(home, RENEW, asked, timeout_s=2 * CALL_TIMEOUT_S)
        return await unless_down(site, home, call, f"the model's home, site {home}, cannot say")

    async def _renew_for(self, peer: str, asked: tuple[str, JobRequest]) -> str:
        first, request = asked
        await self._site.host.log.sync()
        await self._site.settle()
        self._site.state.check_caught_up(request.without)
        await absence.check_decides(self._site, request, peer)
        last, names = None, _series(first)
        while job := self._site.state.find(name := next(names)):
            last = job
        return last.definition.job if last and await self._stands(last, request) else _checked(name)

    async def _stands(self, job: Job, request: JobRequest) -> bool:
        if job.definition.request != request or self.is_outdated(job):
            return False
        return not any(await together(self.changed_at(each, job) for each in self.fresh_sites(job)))

    def is_outdated(self, job: Job) -> bool:
        """Whether the same request needs another job, even if no row has changed."""
        site, sites = self._site, self._site.sites_of(job.definition.request)
        if site.state.deleted(job):
            return True
        if job.outcome and not (job.committed and sorted(job.outcome.cuts) == sites):
            return True
        return job.committed and self._was_in_vain(job)

    def fresh_sites(self, job: Job) -> list[str]:
        """Those whose present rows the same request would take."""
        request = job.definition.request
        sites = self._site.sites_of(request) if request.cutoff_us is None else []
        return [each for each in sites if each not in request.keep_previous_cut]

    def _was_in_vain(self, job: Job) -> bool:
        """Whether readers do not get its version, and might get that of the same job run again."""
        site, definition = self._site, job.definition
        model, number = definition.model_name, definition.version
        manifest = site.versions.manifest(model, number)
        if manifest and past_limits(manifest):
            alike = definition.model == site.state.model(model)
            if alike and definition.parent == site.versions.latest(model):
                return False
        publishing = definition.job in site.state.open and not site.versions.published(
            model, number
        )
        return not publishing and bool(site.versions.unserved(model, number))

    async def changed_at(self, where: str, job: Job) -> bool:
        name = job.definition.job
        asked = name, columns_here(self._site, job.definition)
        call = self._site.border.call(where, CHANGED, asked, timeout_s=CALL_TIMEOUT_S)
        cause = f"site {where} cannot say whether its rows have changed since job {name}"
        try:
            return await unless_down(self._site, where, call, cause)
        except NotFound as error:
            if job.outcome:
                return True  # it has forgotten the job
            raise Unavailable(f"{cause}: {error}") from error

    async def _changed_here(self, _peer: str, asked: tuple[str, int]) -> bool:
        site, (name, columns) = self._site, asked
        await site.host.log.sync()
        await site.until(lambda: site.state.find(name), JOIN_WAIT_S)
        job = site.state.job(name)
        ledger = dataset_of(site, job.definition)
        if ledger and ledger.has_waiting and ledger.dataset.columns < columns:
            raise Unavailable("it has entries that wait for items, and new items are on their way")
        if job.outcome:
            known = {loss.found_us for loss in job.outcome.losses}
            lost = any(loss.found_us not in known for loss in site.state.history.losses)
            cut = job.outcome.cuts.get(site.name)
            if ledger and cut and cut.first_day and await self._has_aged(ledger, cut.first_day):
                return True
            return lost or cut is None or await site.rows.differs_from(cut)
        if cut := site.rows.store.state.pins.get(name):
            return await site.rows.differs_from(cut)
        return self._changed_before_cut(job)

    async def _has_aged(self, ledger: Ledger, first_day: date) -> bool:
        """Whether rows have left a window. All sites must say so, as one's clocks may be ahead."""
        clock = self._site.host.clock
        await clock.refresh()
        if not has_left(ledger, first_day, clock.now_us()):
            return False
        return has_left(ledger, first_day, (await clock.ask_other_sites()).needed_from_us)

    def _changed_before_cut(self, job: Job) -> bool:
        """A cut that is made late still has the cutoff of the submission, or of the seal."""
        rows, dataset, cutoff_us = self._site.rows, job.definition.dataset, job.cutoff_us
        if not rows.has_dataset(dataset):
            return False
        if label := job.definition.request.wait_for_seal:
            if (seal := rows.sealed(dataset, label)) is None:
                return False
            cutoff_us = max(cutoff_us, seal.time_us)
        return rows.last_change_us(dataset) > cutoff_us

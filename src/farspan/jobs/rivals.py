"""Finds the later jobs that may yet take a committed version's place with older rows.

Each site cuts at a time of its own, so only that site can compare two jobs' cuts.
"""

from farspan.concurrency import together
from farspan.errors import FarspanError
from farspan.jobs.protocol import Count
from farspan.jobs.site import CALL_TIMEOUT_S, SiteServices
from farspan.jobs.state import Job
from farspan.jobs.status import status_of
from farspan.specs import Cut, Name
from farspan.transport.api import Method

RIVALS: Method[str, list[str]] = Method("jobs.rivals", Name, list[str])
CUTS_BEFORE: Method[tuple[str, int], bool] = Method("jobs.cuts_before", tuple[Name, Count], bool)
"""Whether a site's cut for a job may be earlier than one that it has made."""


class Rivals:
    """Runs on the leader. It sends nothing unless the model has a later, unfinished job."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        site.host.rpc.serve(RIVALS, self._find)
        site.serve(CUTS_BEFORE, self._cuts_before)

    async def _find(self, name: str) -> list[str]:
        site = self._site
        await site.host.log.sync()
        job = site.state.job(name)
        cuts, own = job.outcome.cuts if job.outcome else {}, job.definition
        later = [
            other
            for other in site.state.open.values()
            if other.definition.model_name == own.model_name
            if other.definition.version > own.version and not status_of(site, other).ended
        ]
        older = await together(self._may_be_older(other, cuts) for other in later)
        return [other.definition.job for other, found in zip(later, older, strict=True) if found]

    async def _may_be_older(self, job: Job, cuts: dict[str, Cut]) -> bool:
        definition, request = job.definition, job.definition.request

        async def at(where: str, cutoff_us: int) -> bool:
            if job.outcome:
                return _ended_before(job, where, cutoff_us)
            asked = definition.job, cutoff_us
            try:
                return await self._site.border.call(
                    where, CUTS_BEFORE, asked, timeout_s=CALL_TIMEOUT_S
                )
            except FarspanError:  # it is away, or has yet to hear of the job
                earliest_us = request.cutoff_us or definition.submitted_us
                last_us = max(cut.cutoff_us for cut in cuts.values())
                return where in request.keep_previous_cut or earliest_us < last_us

        return any(await together(at(where, cut.cutoff_us) for where, cut in cuts.items()))

    async def _cuts_before(self, _peer: str, asked: tuple[str, int]) -> bool:
        """Where only the cut itself can tell, it may be until that is made."""
        site, (name, cutoff_us) = self._site, asked
        await site.host.log.sync()
        now_us = (await site.host.clock.read()).most_us
        job = site.state.job(name)
        request, dataset = job.definition.request, job.definition.dataset
        if job.outcome:
            return _ended_before(job, site.name, cutoff_us)
        if cut := site.rows.store.state.pins.get(name):
            return cut.cutoff_us < cutoff_us
        if site.name in request.keep_previous_cut:
            return True
        if label := request.wait_for_seal:
            seal = site.rows.sealed(dataset, label)
            if seal is None or seal.time_us >= cutoff_us:
                return False
        if request.cutoff_us is not None:
            return request.cutoff_us <= now_us
        return job.cutoff_us < cutoff_us


def _ended_before(job: Job, site: str, cutoff_us: int) -> bool:
    cut = job.outcome.cuts.get(site) if job.outcome else None
    return bool(cut and cut.cutoff_us < cutoff_us)

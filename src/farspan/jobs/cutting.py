"""Makes this site's cut for a job, once all that it waits for has come."""

import asyncio
from collections.abc import Callable
from typing import Literal, TypeAlias

from msgspec.structs import replace

from farspan.errors import Refused
from farspan.failpoints import failpoint
from farspan.jobs.agreement import columns_here, dataset_of
from farspan.jobs.api import Finding
from farspan.jobs.site import SiteServices
from farspan.jobs.state import Job
from farspan.specs import Cut

LOG_OFF_US = 60_000_000  # a log whose time is further from its site's cannot place a cutoff

OnStep: TypeAlias = Callable[[str, Finding | None], None]
"""Is told what the site is doing, and what it needs from people meanwhile."""


async def make_cut(site: SiteServices, job: Job, on_step: OnStep) -> Cut:
    """Gives the same cut each time."""
    cut = await _cut_when_due(site, job, on_step)
    earliest_us = site.state.history.earliest_cutoffs_us.get(cut.dataset, 0)
    if cut.cutoff_us < earliest_us and not job.promised:
        raise Refused(
            f"the cut of site {site.name} is from before its admin settled a loss, so it lacks "
            "what was loaded or erased again; submit a new job that takes its present rows"
        )
    return replace(cut, columns=min(cut.columns, job.plan.columns)) if job.plan else cut


async def _cut_when_due(site: SiteServices, job: Job, on_step: OnStep) -> Cut:
    definition, request = job.definition, job.definition.request
    name, owner = definition.dataset, definition.dataset_owner

    def waiting(kind: Literal["site", "cutoff", "seal"], what: str, advice: str) -> None:
        cause = f"site {site.name} is waiting for {what}"
        on_step(f"waiting for {what}", Finding(kind, site.name, cause, advice))

    advice = f"If this lasts, run `farspan model create` again at site {owner}."
    waiting("site", f"site {owner}'s declaration of dataset {name}", advice)
    await site.until(lambda: dataset_of(site, definition))
    if site.name in request.keep_previous_cut:
        return await site.rows.keep_previous_cut(name, definition.job)
    waiting("site", f"site {owner}'s new items of dataset {name}", advice)
    await site.until(lambda: columns_here(site, definition) >= definition.columns)
    cutoff_us, as_of_us = job.cutoff_us, definition.submitted_us
    if request.cutoff_us is not None:
        as_of_us = request.cutoff_us
        waiting("cutoff", "the job's cutoff time", "Wait, or submit without a cutoff.")
        cutoff_us = await _logged_at(site, name, request.cutoff_us)
    elif definition.windowed:
        advice = "If all sites answer, set their clocks; `farspan status` shows how they differ."
        waiting("site", "most sites to agree on the job's day", advice)
        await site.until(lambda: site.state.job(definition.job).as_of_us)
        as_of_us = site.state.job(definition.job).as_of_us or as_of_us
    if label := request.wait_for_seal:
        advice = f"Finish its load, then run `farspan rows seal {name} {label}` there."
        waiting("seal", f"seal {label}", advice)
        while (seal := site.rows.sealed(name, label)) is None:
            await site.host.log.changed()
        cutoff_us = max(cutoff_us, seal.time_us)
    on_step("cutting", None)
    failpoint("jobs.before_cut")
    cut = await site.rows.cut(name, cutoff_us, definition.job, as_of_us)
    failpoint("jobs.after_cut")
    return cut


async def _logged_at(site: SiteServices, dataset: str, time_us: int) -> int:
    """Wait for a time, and return the log's time then. That follows the leader's clock, or a leap.

    A cut ahead of the log would push later receipts past the next job's cutoff.
    """
    host = site.host
    while True:
        now_us, steady = (await host.clock.read()).least_us, host.steady()
        if now_us > time_us:
            await site.clocks.record()  # any entry moves the log's time
            if abs((logged_us := host.log.applied_time_us) - now_us) > LOG_OFF_US:
                moment = await site.clocks.moment(steady.before(now_us - time_us))
                return site.rows.cutoff_at(dataset, moment, min(time_us, logged_us))
            if logged_us >= time_us:
                return time_us
        await asyncio.sleep(min(abs(time_us - now_us) / 1e6, 1.0) + 0.001)

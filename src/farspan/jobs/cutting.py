"""Makes this site's cut for a job, once all that it waits for has come."""

import asyncio
from collections.abc import Callable
from typing import Literal, TypeAlias

from msgspec.structs import replace

from farspan.errors import Conflict, Refused
from farspan.failpoints import failpoint
from farspan.jobs.agreement import columns_here, dataset_of
from farspan.jobs.api import GOES_ON, Finding
from farspan.jobs.site import SiteServices
from farspan.jobs.state import Job
from farspan.rows.state import FOREVER_US
from farspan.rows.table.dating import Cutoff
from farspan.specs import Cut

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
        waiting("site", "an earlier job's outcome", "See `farspan job why` for that job.")
        await site.until(lambda: not _may_keep_another(site, name, definition.job))
        return await _previous_cut(site, name, definition.job)
    waiting("site", f"site {owner}'s new items of dataset {name}", advice)
    await site.until(lambda: columns_here(site, definition) >= definition.columns)
    cutoff_us, as_of_us, at = job.cutoff_us, definition.submitted_us, None
    if request.cutoff_us is not None:
        as_of_us = request.cutoff_us
        waiting("cutoff", "the job's cutoff time", "Wait, or submit without a cutoff.")
        cutoff_us, at = 0, await _once_past(site, request.cutoff_us)
    elif definition.windowed:
        advice = "If all sites answer, set their clocks; `farspan status` shows how they differ."
        waiting("site", "most sites to agree on the job's day", advice)
        await site.until(lambda: site.state.job(definition.job).as_of_us)
        as_of_us = site.state.job(definition.job).as_of_us or as_of_us
    while True:
        has_cut = definition.job in site.rows.store.state.pins  # its seal may be withdrawn since
        seal = None
        if (label := request.wait_for_seal) and not has_cut:
            advice = (
                "Run that site's `farspan nightly`, or finish its load and run "
                f"`farspan rows seal {name} {label}` there."
            )
            waiting("seal", f"seal {label}", advice)
            while (seal := site.rows.sealed(name, label)) is None:
                await site.host.log.changed()
            cutoff_us = max(cutoff_us, seal.time_us)
        if not has_cut and site.is_offering(name) and owner not in request.without:
            waiting("site", f"site {owner} to add its new items to dataset {name}", GOES_ON)
            await site.until(lambda: not site.is_offering(name))
        on_step("cutting", None)
        failpoint("jobs.before_cut")
        dated_us = await _time_of_day(site, job, cutoff_us)
        try:
            cut = await site.rows.cut(name, cutoff_us, definition.job, as_of_us, at, dated_us, seal)
        except Conflict:  # a load for the label has come between
            await site.host.log.sync()
        else:
            failpoint("jobs.after_cut")
            return cut


async def _time_of_day(site: SiteServices, job: Job, cutoff_us: int) -> int:
    """The latest that a cutoff can be by the site's clocks. The log's time may be far ahead."""
    asked_us = job.definition.request.cutoff_us
    if asked_us is not None and not cutoff_us:
        return asked_us
    accepted = await site.clocks.related(job.accepted)
    now_us = (await site.host.clock.read()).most_us
    if cutoff_us != job.cutoff_us:  # a seal's
        return now_us
    return now_us - (site.host.steady().us - accepted.us) if accepted else job.submitted_us


async def _once_past(site: SiteServices, time_us: int) -> Cutoff:
    """Wait until the site's clocks have passed a time."""
    host = site.host
    while (now_us := (await host.clock.exact()).least_us) <= time_us:
        await asyncio.sleep(min((time_us - now_us) / 1e6, 1.0) + 0.001)
    moment = await site.clocks.moment(host.steady().before(now_us - time_us))
    return Cutoff(time_us, now_us, moment)


def _may_keep_another(site: SiteServices, dataset: str, job: str) -> bool:
    """Whether another job may have committed, unknown to this site or with its cut not yet kept."""
    rows = site.rows.store.state
    return job not in rows.pins and any(
        other.promised and (other.committed or not other.outcome)
        for name, other in site.state.open.items()
        if other.definition.dataset == dataset and name in rows.pins and name not in rows.kept
    )


async def _previous_cut(site: SiteServices, dataset: str, job: str) -> Cut:
    """0.1.0 also kept the cuts of jobs that did not commit."""
    previous = site.rows.store.state.ledger(dataset).previous
    known = [*site.state.closed.values(), *site.state.open.values()]
    own = [each for each in known if each.definition.dataset == dataset]
    cuts = [each.outcome.cuts.get(site.name) for each in own if each.outcome and each.committed]
    cutoffs_us = [cut.cutoff_us for cut in cuts if cut]
    others_us = [e.definition.request.cutoff_us or e.cutoff_us for e in own if not e.committed]
    if (
        not previous
        or previous.first_day
        or previous.cutoff_us in cutoffs_us
        or previous.cutoff_us < min(others_us, default=FOREVER_US)  # its job is forgotten
    ):
        return await site.rows.keep_previous_cut(dataset, job)
    if not (earlier_us := [each for each in cutoffs_us if each < previous.cutoff_us]):
        raise Refused(
            f"site {site.name} knows of no committed job whose cut of dataset {dataset} it could "
            "keep; submit the job without keeping it"
        )
    return await site.rows.cut(dataset, earlier_us[-1], job)

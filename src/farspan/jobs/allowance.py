"""What a job may spend of this site's exposure budget, and what it has spent."""

from itertools import takewhile

from msgspec.structs import replace

from farspan.errors import Refused
from farspan.exposure.books import NO_DAY, Witnessed
from farspan.exposure.ledger import weakest
from farspan.exposure.service import Offer
from farspan.exposure.unfinished import Receipt
from farspan.jobs.api import JobRequest
from farspan.jobs.protocol import Definition
from farspan.jobs.site import SiteServices
from farspan.jobs.state import Job
from farspan.rows.expiry import day_of
from farspan.specs import Cut, Guarantee, ModelSpec


def restarts(site: SiteServices, request: JobRequest, parent: int | None) -> bool:
    """Whether a job is cold only since its parent has no row bound, as after an upgrade."""
    old = site.versions.manifest(request.model, parent) if parent and request.warm else None
    return bool(old and not old.solution.privacy and not site.starts_from(request, parent))


def offer(
    site: SiteServices,
    job: str,
    model: ModelSpec,
    request: JobRequest,
    parent: int | None,
    cut: Cut,
) -> Offer:
    """Cold jobs that are ahead of it may not have paid yet, so it leaves room for them."""
    budget, restart = site.engine.budget, restarts(site, request, parent)
    ledger = budget.sharing(model.dataset)
    others = (each.definition for each in site.state.undecided())
    ahead = sum(
        other.dataset in ledger and not site.starts_from(other.request, other.parent)
        for other in takewhile(lambda other: other.job != job, others)
    )
    start = parent if site.starts_from(request, parent) else None
    terms = ahead, request.allowance, restart, request.without
    return budget.offer(model, request.settings, start, cut, *terms)


def total_with_absent(site: SiteServices, definition: Definition, own: Guarantee) -> Guarantee:
    """This site's total, raised to what earlier versions have stated of the absent sites.

    That lacks whatever one of them has spent on a job since its last version.
    """
    ledger, totals = site.engine.budget.sharing(definition.dataset), [own]
    jobs = sorted((site.state.closed | site.state.open).values(), key=lambda job: job.submitted_us)
    begun = [job for job in jobs if job.plan and job.definition.dataset in ledger]
    stated = [total for job in begun if (total := job.outcome and job.outcome.total_privacy)]
    for absent in definition.request.without:
        its = [job for job in begun if absent not in job.definition.request.without]
        last = its[-1].outcome and its[-1].outcome.total_privacy if its else own
        complete = bool(last and last.complete)
        totals += [replace(total, complete=complete) for total in (own, *stated)]
    return weakest(totals) or own


async def receipt(site: SiteServices, job: Job) -> Receipt:
    """For a job that has ended without a version, and can send no more."""
    await site.await_check()
    definition = job.definition
    day = day_of(job.as_of_us or job.submitted_us) if definition.windowed else NO_DAY
    paid = site.engine.budget.spending(definition.dataset, definition.job, day)
    return Receipt(paid, job.plan.allowance if job.plan else None, _is_forgotten(site, job))


async def note_spent(site: SiteServices, job: Job) -> None:
    """Witness what a job's account says it spent. A site that has forgotten the job pays that."""
    if job.account and job.account.spent:
        seen = Witnessed.of_job(job.definition.job, job.account.spent)
        await site.engine.budget.recover({job.definition.dataset: seen}, _is_forgotten(site, job))


def check_remembered(site: SiteServices, job: Job) -> None:
    """A site that began a job with noise or masks anew would send other messages than it forgot."""
    is_secure = job.plan is not None and job.plan.secure
    if (site.engine.budget.enforced or is_secure) and _is_forgotten(site, job):
        raise Refused(f"site {site.name} has lost its state during the job; submit a new job")


def _is_forgotten(site: SiteServices, job: Job) -> bool:
    """Whether the site may have paid for the job in a past that it has lost."""
    # A home that has lost a job's plan has lost its age too, so any loss may be a later one.
    ever_lost = any(not loss.dataset for loss in site.state.history.losses)
    return job.forgotten or (ever_lost and job.plan is None)

"""What a job may spend of this site's exposure budget."""

from itertools import takewhile

from farspan.exposure.service import Offer
from farspan.jobs.api import JobRequest
from farspan.jobs.site import SiteServices
from farspan.specs import Cut, ModelSpec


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
    return budget.offer(model, request.settings, start, cut, ahead, request.allowance, restart)

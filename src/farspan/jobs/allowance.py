"""What a job may spend of this site's exposure budget."""

from itertools import takewhile

from farspan.exposure.service import Offer
from farspan.jobs.api import JobRequest
from farspan.jobs.site import SiteServices
from farspan.specs import Cut, ModelSpec


async def offer(
    site: SiteServices,
    job: str,
    model: ModelSpec,
    request: JobRequest,
    parent: int | None,
    cut: Cut,
) -> Offer:
    """Cold jobs that are ahead of it may not have paid yet, so it leaves room for them."""
    await site.engine.budget.meet(cut)
    others = (each.definition for each in site.state.undecided())
    ahead = sum(
        other.dataset == model.dataset and not site.starts_from(other.request, other.parent)
        for other in takewhile(lambda other: other.job != job, others)
    )
    start = parent if site.starts_from(request, parent) else None
    return site.engine.budget.offer(model, request.settings, start, cut, ahead, request.allowance)

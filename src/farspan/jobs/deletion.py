"""Deletes a model or dataset here. The other sites learn of it from this site's view."""

from farspan.concurrency import wait_at_most
from farspan.errors import Conflict, Forbidden, NotReady
from farspan.jobs.commands import Delete, Disown
from farspan.jobs.site import SiteServices
from farspan.rows.api import Dataset

CLOSING_WAIT_S = 5.0  # a job stays open for a round trip after its submitter has its last status


async def delete_model(site: SiteServices, name: str) -> None:
    await site.host.log.sync()
    if name in site.state.models or name not in site.state.first_versions:
        model = site.state.model(name)
        if model.home != site.name:
            raise Forbidden(f"only its home, site {model.home}, can delete model {name}")
        await wait_at_most(site.host.log.until(lambda: not _is_closing(site, name)), CLOSING_WAIT_S)
        shared = _is_shared(site, "model", name)
        await site.propose(Delete(model) if shared else Disown("model", name, site.peers))
    await site.versions.drop_before(name, site.state.first_versions.get(name, 1))


async def delete_dataset(site: SiteServices, name: str) -> Dataset:
    await site.host.log.sync()
    site.state.check_caught_up()
    dataset = site.rows.dataset(name)
    if dataset.owner != site.name:
        raise Forbidden(f"only its owner, site {dataset.owner}, can delete dataset {name}")
    if not _is_shared(site, "dataset", name):
        await site.rows.delete(name, dataset.generation + 1, everywhere=False)
        await site.propose(Disown("dataset", name, site.peers))
        return dataset
    if users := [m for m, model in site.state.models.items() if model.spec.dataset == name]:
        raise Conflict(f"model {', '.join(sorted(users))} uses dataset {name}; delete that first")
    await site.rows.delete(name, dataset.generation + 1)
    return dataset


def _is_closing(site: SiteServices, model: str) -> bool:
    jobs = site.state.open.values()
    return any(job.outcome and job.definition.model_name == model for job in jobs)


def _is_shared(site: SiteServices, kind: str, name: str) -> bool:
    """Whether all sites have this site's declaration, or none does.

    A deletion goes by name, so it must not reach a site that has something else under that name.
    """
    deliveries = site.deliveries(kind, name)
    if silent := [peer for peer in site.peers if peer not in deliveries]:
        raise NotReady(f"site {', '.join(silent)} has yet to answer the declaration of {name}")
    rejecting = [peer for peer in site.peers if deliveries[peer].conflict]
    if rejecting and rejecting != site.peers:
        raise Conflict(
            f"site {', '.join(rejecting)} has another {kind} named {name}; delete it there, and "
            "run `farspan model create` here again"
        )
    return not rejecting

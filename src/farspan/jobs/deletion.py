"""An admin's deletion of a model or dataset: of every site's, or of this site's own copy."""

import contextlib

from farspan.concurrency import wait_at_most
from farspan.errors import Conflict, Forbidden, NotReady, Unavailable
from farspan.jobs import closings, model_rules
from farspan.jobs.agreement import forked_sites
from farspan.jobs.commands import Ask, Delete, Disown, Forfeit
from farspan.jobs.site import CALL_TIMEOUT_S, SiteServices
from farspan.jobs.state import topic
from farspan.jobs.tombstones import drop_versions
from farspan.rows.api import Dataset
from farspan.specs import Name
from farspan.transport import attempts
from farspan.transport.api import Method

CLOSING_WAIT_S = 5.0  # a job stays open for a round trip after its submitter has its last status
ANSWER_WAIT_S = 3.0  # a declaration is sent again whenever a site catches up

FORK: Method[str, bool] = Method("jobs.fork", Name, bool)
"""Whether the asking site has given a dataset's columns to other items than its owner has."""


async def delete_model(site: SiteServices, name: str) -> None:
    await site.host.log.sync()
    await site.settle()
    if name in site.state.models or name not in site.state.first_versions | site.state.deleted_ids:
        model, apart = site.state.model(name), name in site.state.apart
        if model.home != site.name and not apart:
            raise Forbidden(f"only its home, site {model.home}, can delete model {name}")
        await wait_at_most(site.host.log.until(lambda: not _is_closing(site, name)), CLOSING_WAIT_S)
        if not apart and await _is_shared(site, "model", name, model.id):
            _check_is_no_repeat(site, "model", name)
            disputed = site.rejecting("model", name)
            await site.propose(Delete(model, passes=True))
            if disputed:  # they have another, which this site should now take
                await site.propose(Ask(site.peers))
        else:
            model_rules.check_idle(site.state, name)
            await site.versions.drop_model(name, model.id)  # before another can have the name
            await site.propose(Disown("model", name, _to_ask(site), wholly=True))
    await drop_versions(site)


async def delete_dataset(site: SiteServices, name: str) -> Dataset:
    await site.rows.store.reserves.release_where_full()  # its first entries need room too
    await site.host.log.sync()
    await site.settle()
    if not site.rows.has_dataset(name) and (deleted := site.state.last_deleted(name)):
        return deleted  # by an earlier run, which may have ended before the last site had agreed
    dataset = site.rows.dataset(name)
    for model in site.state.apart:  # its versions would be read under the next one's names
        if site.state.model(model).spec.dataset == name:
            raise Conflict(f"model {model} uses dataset {name}; delete that first")
    if name in site.rows.apart():
        await _drop_own(site, dataset, _to_ask(site))
        return dataset
    site.state.check_caught_up()
    if dataset.owner != site.name:
        if not await _owner_sees_a_fork(site, dataset):
            raise Forbidden(f"only its owner, site {dataset.owner}, can delete dataset {name}")
        sources, forked, everywhere = [dataset.owner], True, False
    else:
        shared = await _is_shared(site, "dataset", name, dataset.id)
        forked = bool(forked_sites(site, name))
        sources, everywhere = forked_sites(site, name) or _to_ask(site), shared and not forked
    if everywhere:
        _check_is_no_repeat(site, "dataset", name)
        await closings.delete_everywhere(site, dataset)
    else:
        if forked and site.rows.last_change_us(name) and site.name in site.sites:
            await site.propose(Forfeit(site.name))
        await _drop_own(site, dataset, sources)
    return dataset


def _check_is_no_repeat(site: SiteServices, kind: str, name: str) -> None:
    """Dropping its own copy ends the dispute, so the same request would then reach all sites."""
    _, attempts_before = attempts.current() or ("", 0)
    key = topic(kind, name) if kind == "model" else name
    if key in site.state.retaken and (attempts_before or site.state.history.open_loss()):
        raise Conflict(
            f"this site has dropped its own copy of {kind} {name}, and deleting it again would "
            "drop every site's; if you mean that, settle any loss with `farspan site resume`, "
            "and ask again"
        )


async def _drop_own(site: SiteServices, dataset: Dataset, sources: list[str]) -> None:
    await site.rows.delete(dataset.name, dataset.generation + 1, False, dataset.id)
    await site.propose(Disown("dataset", dataset.name, sources))


async def _owner_sees_a_fork(site: SiteServices, dataset: Dataset) -> bool:
    """Then this site may drop its own copy, and take the owner's."""
    if dataset.catalogue_digest:
        with contextlib.suppress(Unavailable):
            return await site.ask_leader(FORK, dataset.name, CALL_TIMEOUT_S)
    return False


def _to_ask(site: SiteServices) -> list[str]:
    return site.peers if site.name in site.sites else []


def _is_closing(site: SiteServices, model: str) -> bool:
    jobs = site.state.open.values()
    return any(job.outcome and job.definition.model_name == model for job in jobs)


async def _is_shared(site: SiteServices, kind: str, name: str, own_id: str) -> bool:
    """Whether the deletion is for every site that has this one's declaration.

    If all others reject that, they have something else under the name, which this site will take.
    """
    if site.name not in site.sites:
        return False

    def silent() -> list[str]:
        """A model's deletion goes by its id, so one other site that has it settles the matter."""
        answers = site.deliveries(kind, name)
        taken = any(peer in answers and not answers[peer].conflict for peer in site.peers)
        is_settled = kind == "model" and own_id and taken
        return [] if is_settled else [peer for peer in site.peers if peer not in answers]

    await wait_at_most(site.host.log.until(lambda: not silent()), ANSWER_WAIT_S)
    if silent():
        raise NotReady(f"site {', '.join(silent())} has yet to answer the declaration of {name}")
    rejecting, forked = site.rejecting(kind, name), kind == "dataset" and forked_sites(site, name)
    if rejecting and rejecting != site.peers and not (own_id or forked):  # it would go by name
        raise Conflict(
            f"site {', '.join(rejecting)} has another {kind} named {name}; delete it there, and "
            "run `farspan model create` here again"
        )
    return not rejecting or rejecting != site.peers


class Forks:
    """The leader asks and answers."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        site.host.rpc.serve(FORK, self._ask_owner)
        site.serve(FORK, self._has_forked)

    async def _ask_owner(self, name: str) -> bool:
        owner = self._site.rows.dataset(name).owner
        return await self._site.border.call(owner, FORK, name, timeout_s=CALL_TIMEOUT_S)

    async def _has_forked(self, peer: str, name: str) -> bool:
        """Only an owner forks a catalogue, so its own counts once it has taken another site's."""
        return name in self._site.state.retaken and peer in forked_sites(self._site, name)

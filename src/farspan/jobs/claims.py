"""A site tells a dataset's owner of a new model before it confirms that.

So the owner knows of every confirmed model, and a deletion waits for no site without one.
"""

from farspan.errors import Conflict, FarspanError, Unavailable
from farspan.jobs.api import Model
from farspan.jobs.commands import Claim
from farspan.jobs.model_rules import open_claims
from farspan.jobs.site import CALL_TIMEOUT_S, SiteServices
from farspan.jobs.state import dataset_key
from farspan.rows.api import Dataset
from farspan.transport.api import Method

CLAIM: Method[tuple[Model, Dataset], None] = Method("jobs.claim", tuple[Model, Dataset], None)
HAS: Method[Model, bool] = Method("jobs.has_model", Model, bool)
"""Whether its home still has the model. Both go by the asker's leader."""


async def claim(site: SiteServices, model: Model, dataset: Dataset) -> None:
    if site.name in site.sites and site.state.membership.successor(dataset.owner) in site.peers:
        await site.ask_leader(CLAIM, (model, dataset))


async def void_claims(site: SiteServices, dataset: str) -> tuple[str, ...]:
    """At the owner: the ids of claimed models that their homes have given up. Others refuse."""
    claims = open_claims(site.state, dataset)
    for model in claims:
        if await site.ask_leader(HAS, model):
            raise in_use(model)
    return tuple(model.id for model in claims)


def in_use(model: Model) -> Conflict:
    return Conflict(
        f"model {model.spec.name} uses dataset {model.spec.dataset}; delete that first, at "
        f"site {model.home}"
    )


class Claims:
    """The leader asks and answers."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        site.host.rpc.serve(CLAIM, self._tell_owner)
        site.serve(CLAIM, self._note)
        site.host.rpc.serve(HAS, self._ask_home)
        site.serve(HAS, self._has)

    async def _tell_owner(self, asked: tuple[Model, Dataset]) -> None:
        site, (_, dataset) = self._site, asked
        owner = site.state.membership.successor(dataset.owner)
        try:
            await site.border.call(owner, CLAIM, asked, timeout_s=CALL_TIMEOUT_S)
        except Unavailable as error:
            raise Unavailable(
                f"a new model needs the word of site {owner}, which owns dataset {dataset.name}: "
                f"{error}"
            ) from error

    async def _note(self, _peer: str, asked: tuple[Model, Dataset]) -> None:
        site, (model, dataset) = self._site, asked
        await site.host.log.sync()
        rows = site.rows.store.state
        if rows.deletion(dataset.name).covers(dataset):
            raise Conflict(f"site {site.name} has just deleted dataset {dataset.name}")
        ledger = rows.ledgers.get(dataset.name)
        await site.propose(Claim(model, dataset_key(ledger.dataset if ledger else dataset)))

    async def _ask_home(self, model: Model) -> bool:
        try:
            return await self._site.border.call(model.home, HAS, model, timeout_s=CALL_TIMEOUT_S)
        except FarspanError as error:
            raise Unavailable(
                f"model {model.spec.name} may use dataset {model.spec.dataset}, and its home, site "
                f"{model.home}, cannot say: {error}"
            ) from error

    async def _has(self, _peer: str, model: Model) -> bool:
        await self._site.host.log.sync()
        return self._site.state.shares(model.spec.name, model.id)

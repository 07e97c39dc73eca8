"""What an owner cannot see when it deletes a dataset: the other sites' newest models and rows.

It asks the sites that answer for their models. A site that was away finds out for itself whether
it has rows that the deletion cannot have meant, and records a loss before it drops them.
"""

import contextlib

from msgspec import Struct

from farspan.concurrency import Backoff, together, wait_at_most
from farspan.errors import FarspanError, Unavailable
from farspan.jobs.api import Model
from farspan.jobs.claims import in_use
from farspan.jobs.clocks import READ_TIMEOUT_S
from farspan.jobs.commands import Forfeit, KeepDrop, NoteRepeat
from farspan.jobs.site import CALL_TIMEOUT_S, LONGEST_PAUSE_S, RETRY_S, SiteServices
from farspan.jobs.state import Drop, drop_key
from farspan.rows.api import Dataset
from farspan.steady import Instant, Span
from farspan.transport.api import Method

ASK_TIMEOUT_S = 2.0
GRACE_S = 2.0  # a deletion lasts this long, unless every site has obeyed it
REPEAT_EVERY_US = 250_000  # with the error of relating two clocks, no more than that grace
RECENT_STAMPS = 64
WITHDRAWAL_S = CALL_TIMEOUT_S  # for a model whose creation the deletion has overtaken


class LastChange(Struct, frozen=True):
    """Of a site's rows of a dataset."""

    dataset: Dataset
    time_us: int  # by its log
    age_us: int  # at least


USERS: Method[Dataset, list[Model]] = Method("jobs.users", Dataset, list[Model])
"""Goes to the site's leader, and from there to the other sites."""
PRECEDES: Method[LastChange, bool | None] = Method("jobs.precedes", LastChange, bool | None)
"""Whether the change is known to be older than the end of the owner's deletion.

None: the site has no record of that.
"""
DROP: Method[str, Drop | None] = Method("jobs.drop", str, Drop | None)
"""By `drop_key`."""


async def check_unused(site: SiteServices, dataset: Dataset) -> None:
    for model in await site.ask_leader(USERS, dataset, CALL_TIMEOUT_S):
        if not site.state.is_deleted(model):
            raise in_use(model)


async def await_obedience(site: SiteServices, dataset: Dataset) -> None:
    """So a batch that a site takes just before it hears is no later than the deletion."""

    def obeyed() -> bool:
        views = map(site.state.membership.heard.get, site.peers)
        return all(view and view.deletion(dataset.name).covers(dataset) for view in views)

    await wait_at_most(site.host.log.until(obeyed), GRACE_S)


class Unseen:
    """The leader judges and answers."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        self.backoff = Backoff(RETRY_S, LONGEST_PAUSE_S)
        site.rows.catalogues.after_loading = self._note_repeat
        site.host.rpc.serve(USERS, self._ask_peers)
        site.serve(USERS, self._answer)
        site.serve(PRECEDES, self._precedes)
        site.serve(DROP, self._tell_drop)

    async def report(self, dataset: Dataset) -> None:
        """Before this site drops its rows. It may raise Unavailable while the owner is away."""
        site = self._site
        await wait_at_most(site.host.log.until(lambda: not self._is_in_use(dataset)), WITHDRAWAL_S)
        if site.rows.last_change_us(dataset.name) and (
            self._is_in_use(dataset) or not await self._was_meant(dataset)
        ):
            await site.propose(Forfeit(site.name, dataset.name))

    async def copy_record(self, dataset: Dataset) -> None:
        """The owner may be retired or restored before a site that is away asks it."""
        site, key = self._site, drop_key(dataset)
        if dataset.owner in site.peers and key not in site.state.drops:
            with contextlib.suppress(FarspanError):
                if drop := await site.border.call(
                    dataset.owner, DROP, key, timeout_s=CALL_TIMEOUT_S
                ):
                    await site.propose(KeepDrop(key, drop))

    async def _tell_drop(self, _peer: str, key: str) -> Drop | None:
        return self._site.state.drops.get(key)

    async def _note_repeat(self, dataset: Dataset, began: Instant) -> None:
        """On any node. A loader that is told its rows are saved may mean the next dataset."""
        site, name = self._site, dataset.name
        ledger = site.rows.store.state.ledgers.get(name)
        logged = [stamp.proposed for stamp in ledger.stamps[-RECENT_STAMPS:]] if ledger else []
        logged += site.state.repeats.get(name, ())[1:]
        if any(each.follows({began.clock: began.us - REPEAT_EVERY_US}) for each in logged):
            return
        await site.propose(NoteRepeat(name, site.host.steady()))
        if site.rows.dataset(name).generation != dataset.generation:
            raise Unavailable(f"dataset {name} was declared anew meanwhile; try again")
        site.rows.check_wanted(dataset)  # its rows may have been judged already

    def _is_in_use(self, dataset: Dataset) -> bool:
        """Another site's model without versions may be of the next dataset of the name."""
        site = self._site
        return any(
            model.home == site.name or site.versions.model_ids().get(model.spec.name) == model.id
            for model in self._users(dataset)
        )

    async def _was_meant(self, dataset: Dataset) -> bool:
        site, time_us = self._site, self._site.rows.last_change_us(dataset.name)
        stamps = site.rows.store.state.ledger(dataset.name).stamps
        proposed = stamps[-1].proposed if stamps and stamps[-1].time_us >= time_us else None
        repeat_us, repeated = site.state.repeats.get(dataset.name, (0, None))
        if repeat_us > time_us:
            time_us, proposed = repeat_us, repeated
        passed = await site.clocks.passed_by(proposed)
        change = LastChange(dataset, time_us, site.host.steady().us - passed.us)
        owner = site.state.membership.successor(dataset.owner)

        async def ask(peer: str) -> bool | None:
            return await site.border.call(
                peer, PRECEDES, change, timeout_s=CALL_TIMEOUT_S, backoff=self.backoff
            )

        for peer in [owner, *(peer for peer in site.peers if peer != owner)]:
            if (meant := await ask(peer)) is not None:
                break
        self.backoff = Backoff(RETRY_S, LONGEST_PAUSE_S)
        return bool(meant)

    async def _precedes(self, peer: str, change: LastChange) -> bool | None:
        """No wall clock counts: either this site had heard of it, or steady clocks show it."""
        site = self._site
        if not (drop := site.state.drops.get(drop_key(change.dataset))):
            return None
        if change.time_us <= drop.heard_us.get(peer, 0):
            return True
        if not (began := await site.clocks.related(drop.began)):
            return False
        age_us = site.host.steady().us - began.us
        most_us = Span(0, 0).later(Span(age_us, age_us)).most_us + READ_TIMEOUT_S * 1e6
        return change.age_us >= most_us - GRACE_S * 1e6

    async def _ask_peers(self, dataset: Dataset) -> list[Model]:
        async def ask(peer: str) -> list[Model]:
            with contextlib.suppress(FarspanError):
                return await self._site.border.call(peer, USERS, dataset, timeout_s=ASK_TIMEOUT_S)
            return []

        return [model for models in await together(map(ask, self._site.peers)) for model in models]

    async def _answer(self, _peer: str, dataset: Dataset) -> list[Model]:
        ledger = self._site.rows.store.state.ledgers.get(dataset.name)
        same = ledger and not ledger.apart and ledger.dataset.id == dataset.id
        return self._users(dataset) if same else []

    def _users(self, dataset: Dataset) -> list[Model]:
        state = self._site.state
        shared = (model for name, model in state.models.items() if name not in state.apart)
        return [model for model in shared if model.spec.dataset == dataset.name]

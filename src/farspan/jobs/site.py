"""The services of one site, as the parts of this package share them."""

import asyncio
import math
import statistics
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection
from functools import partial
from time import monotonic
from typing import Protocol

from farspan.border.api import LinkState, Purpose
from farspan.border.exchange import Exchange
from farspan.border.service import Border
from farspan.concurrency import Backoff, Wakeup, first_of, wait_at_most
from farspan.errors import Forbidden, NotOwnerYet, NotReady, Refused, Unavailable
from farspan.exposure.service import Budget
from farspan.jobs import replaced
from farspan.jobs.api import JobRequest
from farspan.jobs.carried_time import CarriedTime
from farspan.jobs.clocks import Clocks
from farspan.jobs.commands import Command
from farspan.jobs.protocol import Capacity, Link
from farspan.jobs.state import Closing, Delivery, Jobs, topic
from farspan.jobs.transitions import apply
from farspan.kernels.dots import REGISTER_BYTES
from farspan.rows.commands.loads import for_restore
from farspan.rows.service import RowService
from farspan.rows.state import FOREVER_US
from farspan.runtime.order import Order, Progress
from farspan.sitelog.api import Hardware
from farspan.sitelog.host import Host
from farspan.sitelog.table import Entry
from farspan.specs import Cut, Solution
from farspan.transport.api import Answer, Method, Request
from farspan.versions.api import StagedBlock
from farspan.versions.service import VersionService

CALL_TIMEOUT_S = 5.0
LEADER_TIMEOUT_S = 12.0
FEWEST_SHOWN = 1024  # rows or entries, in a figure that other sites see
COARSENESS = 2 ** (1 / 8)  # by which such a figure is too high, on average
RETRY_S = 0.2
LONGEST_PAUSE_S = 30.0  # between tries to get what this site lacks
SETTLING_S = 5.0


class Engine(Protocol):
    """What a job needs of `farspan.runtime`."""

    budget: Budget

    async def run(
        self, order: Order, exchange: Exchange, on_progress: Callable[[Progress], None], /
    ) -> tuple[Solution, list[StagedBlock]]: ...

    def keep_only(self, jobs: Collection[str], /) -> None: ...


class Copying:
    """How far the copy of a version from another site has got, so that no block crosses twice."""

    def __init__(self) -> None:
        self.lock = asyncio.Lock()
        self.blocks: list[StagedBlock] = []
        self.backoff = Backoff(RETRY_S)


class SiteServices:
    """This site, seen from one of its nodes."""

    def __init__(
        self, host: Host, rows: RowService, versions: VersionService, border: Border, engine: Engine
    ) -> None:
        self.host = host
        self.rows = rows
        self.versions = versions
        self.border = border
        self.engine = engine
        self.name = host.config.site
        self._table = host.log.table("jobs", Jobs, Command, Jobs(), self._apply)
        rows.catalogues.before_declaring = self._before_declaring
        rows.check_has_all_datasets = self._check_has_all_datasets
        self._started: tuple[int, float] | None = None
        host.keep_running("jobs.note_start", self._note_start)
        border.members = lambda: self.sites
        border.gaps = lambda: self.state.history.gaps()
        border.setbacks = lambda peer: replaced.setbacks_for(self.state.history, peer)
        self.clocks = Clocks(host)
        self.carried = CarriedTime(host, self.clocks)
        self.trade_choices: Callable[[str], Awaitable[None]] = lambda _peer: asyncio.sleep(0)
        self.may_be_restored: Callable[[], bool] = lambda: False  # this node has yet to judge that
        self.declared_us: Callable[[], int] = lambda: 0  # the operator's last `site restore`
        self.origin: Callable[[], str] = lambda: ""  # drawn at its first start; restores keep it
        self.leave_strays: Callable[[str, int], Awaitable[None]] = lambda *_: asyncio.sleep(0)
        self.pass_strays_on: Callable[[str], Awaitable[None]] = lambda _peer: asyncio.sleep(0)
        self.brief: Callable[[str], Awaitable[None]] = lambda _peer: asyncio.sleep(0)
        self.copy_items: Callable[[str, str], Awaitable[None]] = lambda *_: asyncio.sleep(0)
        self.is_cut_off: Callable[[], bool] = lambda: False  # no site has answered of late
        self.is_confirmed: Callable[[], Awaitable[bool]] = lambda: asyncio.sleep(0, False)
        self.ask_if_replaced: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)  # it raises
        self.is_offering: Callable[[str], bool] = lambda _dataset: False  # new items, to its owner
        self.marked: dict[str, dict[str, int]] = {}  # see `marked_us`
        self.awaiting_notes = 0  # on the leader: acknowledgements, for which no mark is put off
        self.copying: defaultdict[tuple[str, int], Copying] = defaultdict(Copying)
        self.changed = Wakeup()
        """Fired on the leader for each change of its log, or of what it keeps in memory."""

    def _apply(self, state: Jobs, command: Command, entry: Entry) -> None:
        """The entry that opens or settles a loss also stops or admits ordinary loads."""
        apply(state, command, entry)
        if state.recovery.in_force:
            rows = self.rows.store.state
            if not state.history.open_loss():
                rows.replaying = False
            elif not rows.replaying or state.history.restored_us == entry.time_us:
                for_restore(rows)

    async def _note_start(self) -> None:
        await self.host.log.until(lambda: self.host.log.caught_up)
        self.started()
        await asyncio.Event().wait()

    def started(self) -> tuple[int, float]:
        """When this node began to serve, by its log and a steady clock.

        What the log has from before then may have come from a backup.
        """
        log = self.host.log
        time_us, time_s = self._started = self._started or (log.applied_time_us, monotonic())
        return max(time_us, log.restoring.state.replaced[1]), time_s

    def back_since_us(self) -> int:
        """With an open loss: all that the site has taken since it came back is later than this."""
        history = self.state.history
        if not (loss := history.open_loss()):
            return FOREVER_US
        return max(loss.since_us, min(history.restored_us or loss.found_us, self.started()[0]))

    def marked_us(self, peer: str, dataset: str) -> int:
        """On the leader: a site would notice the loss of a dataset's changes up to this stamp.

        Stamps can run ahead of the log's time, so it notes them as it offers a mark.
        """
        mark = self.state.history.told_to(peer).confirmed
        return max(mark.time_us, self.marked.get(peer, {}).get(dataset, 0))

    def proven_epoch(self) -> int:
        """Below the history's while these machines may be ones that a restore has replaced."""
        return self.state.history.proven_epoch(self.peers, self.declared_us())

    def is_proven(self) -> bool:
        return self.proven_epoch() == self.state.history.epoch

    @property
    def unproven(self) -> str:
        return (
            f"site {self.name} has lost its past, and no other site has yet confirmed that these "
            "are its current machines"
        )

    def check_has_heard(self) -> None:
        """Before an admin's choice: raise NotReady while one that was lost could outweigh it."""
        state = self.state
        self.check_not_in_doubt()
        if state.history.open_loss() and set(self.peers) <= {
            *state.unasked,
            *state.recovery.recovering,
        }:
            state.check_caught_up()

    async def await_check(self) -> None:
        """Just after a start, give the other sites a moment to show that this one is behind."""
        wait_s = max(0.0, self.started()[1] + SETTLING_S - monotonic())
        await wait_at_most(self.host.log.until(lambda: not self.unchecked_by()), wait_s)

    def unchecked_by(self) -> list[str]:
        """The sites that have not compared this one's past with their memory since its start."""
        since_us, history = self.started()[0], self.state.history
        peers = self.peers if self.name in self.sites else []
        return [peer for peer in peers if history.told_to(peer).confirmed.time_us <= since_us]

    async def settle(self) -> None:
        """Before a declaration or deletion: catch up, and raise NotReady if a loss needs that."""
        await self.await_check()
        await self.ask_if_replaced()
        await wait_at_most(self.host.log.until(lambda: not self.state.unasked), SETTLING_S)
        history = self.state.history  # a site that is cut off must be able to go on loading
        if history.open_loss() and any(map(history.has_checked, self.peers)):
            self.state.check_caught_up()

    async def _before_declaring(self, dataset: str) -> None:
        await self.settle()
        state = self.state
        if self.rows.has_dataset(dataset) and (state.inheriting or self._may_lack_items(dataset)):
            role = "as an heir" if state.inheriting else "after its loss"
            raise NotOwnerYet(
                f"{role}, site {self.name} cannot widen dataset {dataset} before it has heard "
                f"which items site {', '.join(state.unasked)} has"
            )

    def _may_lack_items(self, dataset: str) -> bool:
        """Any one site may alone have some that this one has lost. A mere width has no order."""
        is_named = self.rows.store.state.ledger(dataset).is_named
        return bool(is_named and self.state.unasked and self.state.history.open_loss())

    async def _check_has_all_datasets(self) -> None:
        await self.settle()
        self.check_not_in_doubt()
        if self.state.history.open_loss():
            self.state.check_caught_up()

    def check_not_in_doubt(self) -> None:
        """Raise Unavailable until this node knows whether the site has gone back in time."""
        if self.may_be_restored():
            raise Unavailable(f"node {self.host.config.node} has yet to check its copied folder")

    def is_empty(self) -> bool:
        """Whether it was wiped, and has since been neither restored, loaded again nor resumed."""
        history, ledgers = self.state.history, self.rows.store.state.ledgers.values()
        filled = history.restored_us or any(ledger.receipts for ledger in ledgers)
        return bool(history.open_loss() and not filled)

    def lacking(self, model: str) -> int | None:
        """The version that readers should get as the latest, while this site has yet to copy it."""
        wanted, chosen = self.state.wanted.get(model), self.versions.awaited().get(model)
        recovering = self.state.history.open_loss()
        if wanted and self.versions.lacks(model, wanted.number):
            return wanted.number if recovering or wanted.job not in self.state.open else None
        return chosen.to if chosen and recovering else None

    def missed(self, model: str) -> int | None:
        """The newest version that was made without this site, until it has caught up."""
        backlog = self.state.backlog
        copying = self.lacking(model) if model in backlog.made_up else None
        return backlog.unheard(model, self.peers) or copying

    def check_not_behind(self, model: str, advice: str) -> None:
        """Raise NotReady while it is getting a version that it has missed, unless it cannot."""
        if (missed := self.missed(model) or 0) > self.state.backlog.stalled.get(model, 0):
            raise NotReady(self.behind_words(model, missed, advice))

    def behind_words(self, model: str, missed: int | None, advice: str) -> str:
        return (
            f"version {missed} of model {model} was made without site {self.name}, which is "
            f"catching up; {advice}"
        )

    @property
    def state(self) -> Jobs:
        return self._table.state

    @property
    def sites(self) -> list[str]:
        """The federation's members, sorted. The configuration may list others too."""
        return self.state.membership.members(self.host.config.sites)

    @property
    def peers(self) -> list[str]:
        return [site for site in self.sites if site != self.name]

    def secure_sites(self) -> list[str]:
        """The members that have that policy, as far as this one has heard."""
        views, own = self.state.membership.heard, self.host.config.policy == "secure"
        others = [peer for peer in self.peers if peer in views and views[peer].secure]
        return sorted([self.name] * own + others)

    def sites_of(self, request: JobRequest) -> list[str]:
        """Those that take part in a job."""
        return [site for site in self.sites if site not in request.without]

    def peers_of(self, request: JobRequest) -> list[str]:
        return [site for site in self.sites_of(request) if site != self.name]

    def agrees(self, peer: str) -> bool:
        """Whether both sites are members, and know of the same changes of sites."""
        membership = self.state.membership
        members = {self.name, peer} <= set(self.sites)
        return members and peer in membership.heard and membership.agrees(peer)

    def vouched(self) -> list[str]:
        """The other sites that are surely members still.

        A site that was restored may take a retired site for one. So it first hears from most of
        the others, which know better. Any other site needs only a majority with itself.
        """
        since_us, membership = self.started()[0], self.state.membership
        heard = [peer for peer in self.peers if self.state.heard_us.get(peer, 0) > since_us]
        is_sound = not (self.state.history.open_loss() or self.may_be_restored())
        if self.name not in self.sites or 2 * len(heard) + is_sound <= len(self.peers):
            return []
        return [peer for peer in heard if not membership.would_retire(peer)]

    def doubts_members(self) -> bool:
        """Whether it has lost its past, and so may take a retired site for a member."""
        return bool(self.state.history.open_loss() or self.may_be_restored()) and not self.vouched()

    def check_takes_declarations(self) -> None:
        if self.doubts_members():
            raise Unavailable(f"site {self.name} was restored, and has yet to hear from most sites")

    async def ask_leader(
        self, method: Method[Request, Answer], request: Request, timeout_s: float = LEADER_TIMEOUT_S
    ) -> Answer:
        log = self.host.log
        if log.leader is None:
            raise Unavailable(log.trouble() or f"site {self.name} is electing a leader")
        leader = log.leader

        async def deposed() -> None:
            await log.until(lambda: log.leader != leader)
            raise Unavailable(f"node {leader} no longer leads site {self.name}")

        return await first_of(self.host.rpc.call(leader, method, request, timeout_s), deposed())

    def identity(self, kind: str, name: str) -> tuple[int, str] | None:
        """The generation and id of a dataset or model that is this site's to declare."""
        if kind == "model":
            model = self.state.models.get(name)
            if model and model.home == self.name and name not in self.state.apart:
                return model.first_version - 1, model.id
            return None
        ledger = self.rows.store.state.ledgers.get(name)
        if ledger and ledger.dataset.owner == self.name and not ledger.apart:
            return ledger.dataset.generation, ledger.dataset.id
        return None

    async def hand_over(self) -> None:
        """Give the retired sites' datasets to their heirs."""
        for owner in {dataset.owner for dataset in self.rows.datasets()}:
            if (heir := self.state.membership.successor(owner)) != owner:
                await self.rows.transfer(owner, heir)

    def deliveries(self, kind: str, name: str) -> dict[str, Delivery]:
        """Each site's answer to this site's declaration of a dataset or model."""
        answers = self.state.deliveries.get(topic(kind, name), {}).items()
        own = self.identity(kind, name)
        return {peer: answer for peer, answer in answers if (answer.generation, answer.id) == own}

    def own_closings(self) -> list[Closing]:
        """This site's deletions of datasets, until they are refused or its rows have gone."""
        owned = (d for d in self.rows.datasets() if self.identity("dataset", d.name))
        return [each for each in map(self.state.closing, owned) if each and each.own]

    def awaited_by(self, closing: Closing) -> list[str]:
        """The sites that have yet to agree, or to show that the closing is not from a backup."""
        unchecked = self.unchecked_by()
        return [peer for peer in self.peers if peer not in closing.closed or peer in unchecked]

    def rejecting(self, kind: str, name: str) -> list[str]:
        """The sites that have something else under the name of this site's declaration."""
        answers = self.deliveries(kind, name)
        return [peer for peer in self.peers if peer in answers and answers[peer].conflict]

    def serve(
        self,
        method: Method[Request, Answer],
        handler: Callable[[str, Request], Awaitable[Answer]],
        last_word: bool = False,
    ) -> None:
        """`Border.serve`, for members only."""

        async def for_members(peer: str, request: Request) -> Answer:
            if peer in self.state.membership.retired():
                raise Forbidden(f"site {peer} was retired from the federation")
            if peer not in self.sites or not self.state.membership.has_joined(peer):
                raise Unavailable(f"site {self.name} has not yet added site {peer}")
            if self.name not in self.sites:
                raise Unavailable(f"site {self.name} is not one of the federation's")
            if method.name not in replaced.HEARD_ANYWAY:
                replaced.check_current(self.state.history, self.name, peer)
            return await handler(peer, request)

        self.border.serve(method, for_members, last_word=last_word)

    async def propose(self, command: Command) -> None:
        await self._table.propose(command)

    async def until(self, condition: Callable[[], object], timeout_s: float | None = None) -> bool:
        """On the leader: wait until `condition` holds, and say whether it does."""
        await wait_at_most(self.changed.until(condition), timeout_s)
        return bool(condition())

    async def call(
        self,
        site: str,
        method: Method[Request, Answer],
        request: Request,
        job: str,
        backoff: Backoff | None = None,
    ) -> Answer:
        """Call another site at a job's expense.

        A job that has ended draws on the bytes kept back for saying so. Should those run out too,
        the background pays, since a site that never hears of a commit would be stranded.
        """
        ended = self.state.job(job).outcome is not None
        call = partial(
            self.border.call, site, method, request, timeout_s=CALL_TIMEOUT_S, backoff=backoff
        )
        try:
            return await call(job=job, purpose=Purpose.ENDING if ended else Purpose.CALLS)
        except Refused:
            if not ended:
                raise
            return await call(job=None)

    def starts_from(self, request: JobRequest, parent: int | None) -> bool:
        """Whether a job with this parent is warm. All sites agree once they hold that.

        The private versions of earlier releases are not of bounded rows, and lack the evidence that
        a night goes on from.
        """
        if parent is None or not request.warm or request.settings.method == "textbook":
            return False
        old = self.versions.manifest(request.model, parent)
        if old is None or old.solution.privacy:
            return True
        quality = old.solution.quality
        return not (quality.privacy_cost or quality.shield_entries or quality.exposure)

    def links(self) -> dict[str, Link]:
        return {
            site: Link(link.round_trip_s or None, link.bytes_per_s or None, link.rough)
            for site, link in self._member_links().items()
        }

    def _member_links(self) -> dict[str, LinkState]:
        links = self.border.links()
        return {site: links.get(site, LinkState()) for site in self.peers}

    def unreachable(self, but: Collection[str] = ()) -> dict[str, str]:
        """The sites that do not answer, and why."""
        return {
            site: link.problem or f"no answer for {link.silent_s:.0f} s"
            for site, link in self._member_links().items()
            if site not in but and (link.reachable is False or link.silent_s > 1)
        }

    def relayed(self) -> dict[str, list[str]]:
        """The sites that are reached only through others, and through which."""
        return {site: link.via for site, link in self._member_links().items() if link.via}

    def capacity(self, cut: Cut | str) -> Capacity:
        """With the size of a cut, or of a dataset as it is now."""
        nodes = [self.host.log.node_info(node) for node in self.host.log.live()]
        if not nodes:
            raise Unavailable(f"site {self.name} has no live node")
        rows, entries = self.rows.size_bound(cut)
        return Capacity(
            nodes=len(nodes),
            machines=len({node.hardware and node.hardware.name for node in nodes}),
            threads=sum(node.threads for node in nodes),
            speed=statistics.fmean([n.speed for n in nodes], [n.threads for n in nodes]),
            wide_vectors=REGISTER_BYTES == 64,
            hardware=_pooled([node.hardware for node in nodes if node.hardware]),
            memory_bytes=min(node.memory_bytes for node in nodes),
            rows=coarse(rows),
            entries=coarse(entries),
            links=self.links(),
            exposure=self.engine.budget.standing(cut if isinstance(cut, str) else cut.dataset),
            secure=self.host.config.policy == "secure",
        )


def _pooled(parts: list[Hardware]) -> Hardware | None:
    """Cores count once, at the best power that any of their nodes found."""
    powers = {part.name: part.power for part in sorted(parts, key=lambda part: part.power)}
    return Hardware(sum(powers) % 2**56, sum(powers.values())) if powers else None


def coarse(count: int) -> int:
    """Up to the next quarter octave, and to at least 1024, so that it tells nothing of one row."""
    return math.ceil(2 ** (math.ceil(4 * math.log2(max(count, FEWEST_SHOWN))) / 4))

"""Tells the other sites how far this site's history has got, and learns if it has lost any."""

import asyncio
import contextlib
import logging
import math
import time
from typing import NamedTuple

from farspan import steady
from farspan.concurrency import Backoff, together, wait_at_most
from farspan.errors import Conflict, FarspanError, Unavailable
from farspan.failpoints import failpoint
from farspan.jobs import votes
from farspan.jobs.commands import CheckMark, HearMark, OfferMark
from farspan.jobs.history import Remembered, Told
from farspan.jobs.membership_sync import MembershipSync
from farspan.jobs.reach import REACH_TIMEOUT_S
from farspan.jobs.recovery import STANDING
from farspan.jobs.restores import Restores
from farspan.jobs.site import CALL_TIMEOUT_S, RETRY_S, SiteServices
from farspan.sitelog.restoring import REPLACED, Freeze, Restoring
from farspan.transport.api import Method
from farspan.versions.api import Loss

TELL_EVERY_S = 1.0  # while rows keep arriving
BURST_S = 5.0  # the first few changes after a quiet time are told at once
LONGEST_PAUSE_S = 300.0  # between tries of a site that is away, and has missed no rows
UNTOLD_PAUSE_S = 1.0  # if it has
# For how long after its start a try spares loads the wait for another. While rows keep arriving,
# the next try ends sooner.
ANSWER_LASTS_S = CALL_TIMEOUT_S
SILENCE_LASTS_S = 3 * CALL_TIMEOUT_S
READERS_FACTOR = 12  # an answer lasts so many times as long for readers of the latest version

Request = tuple[Told, tuple[Loss, ...]]
HISTORY: Method[Request, Remembered] = Method("jobs.history", Request, Remembered)
IS_REPLACED: Method[None, bool] = Method("jobs.is_replaced", None, bool)
ASK_IF_REPLACED: Method[None, bool] = Method("jobs.ask_if_replaced", None, bool)
ASK_AROUND: Method[None, None] = Method("jobs.ask_around", None, None)

logger = logging.getLogger(__name__)


class Try(NamedTuple):
    """The last finished attempt to tell a site."""

    progress: object = None
    began_s: float = -math.inf
    answered: bool = False


class HistorySync:
    """Runs on the leader. It sends nothing while nothing changes."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        self._membership = MembershipSync(site)
        self._restores = Restores(site)
        self._checked: set[str] = set()
        self._tries: dict[str, Try] = {}
        self._cleared_us = 0  # no later change has been acknowledged
        self._left_strays: dict[str, int] = {}  # by site, in which epoch
        self._askings = 0  # each has every site told, though nothing has changed
        self._asked_s = self._read_s = -math.inf  # for readers: by the leader, and by this node
        site.versions.reads.before_latest = self._before_latest
        site.is_confirmed = self._is_confirmed
        site.host.rpc.serve(ASK_AROUND, self._ask_around)
        site.is_cut_off = lambda: all(map(self._is_away, site.peers))
        site.rows.check_not_replaced = self._check_not_replaced
        site.host.rpc.serve(IS_REPLACED, self._is_replaced)
        site.ask_if_replaced = self._ask_if_replaced
        site.host.rpc.serve(ASK_IF_REPLACED, self._find_if_replaced)
        site.serve(HISTORY, self._hear)
        site.host.log.while_leader("jobs.tell_history", self._run)

    def checked(self, peers: list[str]) -> bool:
        """Whether they have compared this site's past with their memory, under this leader."""
        site = self._site
        founded = site.state.membership.sites is not None or not site.peers
        return founded and self._checked.issuperset(peers) and not self._restores.in_doubt

    async def tell_all(self, job: str) -> None:
        """At a job's expense: return once all its sites remember this site's log as it is now."""

        async def persist(peer: str) -> None:
            backoff = Backoff(RETRY_S)
            while True:
                with contextlib.suppress(Unavailable):
                    return await self._tell(peer, job, backoff)
                await backoff.wait(RETRY_S)

        request = self._site.state.job(job).definition.request
        await together(map(persist, self._site.peers_of(request)))

    async def _check_not_replaced(self) -> None:
        """If the leader falls meanwhile, the client's retry asks the next one."""
        try:
            replaced = await self._site.ask_leader(IS_REPLACED, None)
        except Unavailable as error:
            if not str(error).endswith(f"does not serve {IS_REPLACED.name}"):
                raise
            return  # the leader runs release 0.9.0 or earlier, and has yet to be restarted
        if replaced:
            raise Unavailable(Restoring(REPLACED).refusal)

    async def _ask_if_replaced(self) -> None:
        """Before a change that other sites would take, since idle machines have nothing to tell."""
        if not self._site.peers:
            return
        if await self._site.ask_leader(ASK_IF_REPLACED, None):
            raise Unavailable(Restoring(REPLACED).refusal)

    async def _find_if_replaced(self, _: None) -> bool:
        site = self._site
        if not self._was_just_answered():
            self._ask()
            await site.until(self._has_tried, REACH_TIMEOUT_S)
        return site.host.log.restoring.state.attempt == REPLACED

    async def _is_replaced(self, _: None) -> bool:
        """A site that is cut off must go on loading, so silence counts as a no.

        It does not once a site has shown these machines a later past, which may be their heirs'.
        """
        site = self._site
        if not self._was_just_answered():
            await site.host.log.sync()
            await site.until(self._has_tried, REACH_TIMEOUT_S)
        if not await site.until(lambda: site.host.log.frozen or site.is_proven(), REACH_TIMEOUT_S):
            raise Unavailable(site.unproven)
        self._cleared_us = self._latest_us()
        return site.host.log.restoring.state.attempt == REPLACED

    async def _before_latest(self) -> None:
        """Machines with nothing to tell would never learn that they were replaced, or left out."""
        if self._site.peers and self._read_s <= self._readers_since_s():
            with contextlib.suppress(FarspanError):  # readers go on without the leader
                await self._site.ask_leader(ASK_AROUND, None, REACH_TIMEOUT_S + RETRY_S)
                await self._site.host.log.sync(REACH_TIMEOUT_S)
            self._read_s = self._now_s()

    def _readers_since_s(self) -> float:
        return self._now_s() - READERS_FACTOR * ANSWER_LASTS_S

    async def _ask_around(self, _: None) -> None:
        """It waits for enough answers, but not for a site that has failed to give the last."""
        site, since_s = self._site, self._readers_since_s()
        enough = max(1, votes.enough_to_hear(len(site.sites)))

        def answers() -> int:
            return sum(each.answered and each.began_s > since_s for each in self._tries.values())

        def is_over() -> bool:
            tries = [self._tries.get(peer, Try(answered=True)) for peer in site.peers]
            expected = sum(each.answered for each in tries)
            return site.host.log.frozen or answers() >= min(enough, expected)

        if answers() < enough:
            if self._asked_s <= since_s:
                self._asked_s = self._now_s()
                self._ask()
            await site.until(is_over, REACH_TIMEOUT_S)

    async def _is_confirmed(self) -> bool:
        """On the leader: whether every other site takes these machines for the site right now."""
        site, since_us = self._site, self._site.host.log.applied_time_us

        def confirmed() -> bool:
            marks = (site.state.history.told_to(peer).confirmed for peer in site.peers)
            return all(mark.time_us > since_us for mark in marks)

        self._ask()
        await site.until(lambda: confirmed() or site.host.log.frozen, 2 * CALL_TIMEOUT_S)
        return bool(site.peers) and confirmed()

    def _ask(self) -> None:
        self._askings += 1
        self._site.changed.fire()

    def _latest_us(self) -> int:
        """No change so far has a later stamp."""
        host = self._site.host
        return max(host.now_us(), host.log.applied_time_us, *self._stamps().values())

    def _stamps(self) -> dict[str, int]:
        return {name: each.clock_us for name, each in self._site.rows.store.state.ledgers.items()}

    def _is_away(self, peer: str) -> bool:
        last = self._tries.get(peer, Try())
        return not last.answered and last.began_s > self._now_s() - SILENCE_LASTS_S

    def _was_just_answered(self) -> bool:
        since_s = self._now_s() - ANSWER_LASTS_S
        return any(each.answered and each.began_s > since_s for each in self._tries.values())

    def _has_tried(self) -> bool:
        """Whether no answer is worth waiting for."""
        site = self._site

        def is_awaited(peer: str) -> bool:
            last = self._tries.get(peer, Try())
            return not self._is_away(peer) and last.progress != self._progress(peer)

        frozen = site.host.log.frozen
        return frozen or self._was_just_answered() or not any(map(is_awaited, site.peers))

    def _now_s(self) -> float:
        """By a clock that runs on while the machine is suspended."""
        return steady.now(self._site.host.config.node).us / 1e6

    async def _run(self) -> None:
        self._cleared_us = self._latest_us()  # by an earlier leader, for all that this one knows
        await self._site.host.log.until(lambda: self._site.state.recovery.in_force)
        try:
            await together(map(self._keep_told, self._site.host.config.peers))
        finally:
            self._checked.clear()
            self._left_strays.clear()
            self._site.marked.clear()
            self._site.changed.fire()

    async def _keep_told(self, peer: str) -> None:
        log, pause_s, due_s = self._site.host.log, TELL_EVERY_S, 0.0
        site, shown = self._site, None
        while True:
            await log.until(lambda: peer in site.peers)
            progress, signs = self._progress(peer), self._signs_of_life(peer)
            began_s = self._now_s()
            try:
                if shown != (view := self._view_for(peer)):
                    await self._membership.trade(peer)
                    shown = view
                if site.name in site.sites:
                    await self._tell(peer, None)
            except FarspanError as error:
                shown, self._tries[peer] = None, Try(progress, began_s)
                site.changed.fire()
                logger.info("site %s has not heard how far this site has got: %s", peer, error)
                await asyncio.sleep(TELL_EVERY_S)
                if self._has_untold_rows(peer):
                    pause_s = UNTOLD_PAUSE_S
                await wait_at_most(site.until(lambda: self._signs_of_life(peer) != signs), pause_s)  # noqa: B023
                pause_s = min(4 * pause_s, LONGEST_PAUSE_S)
            else:
                self._tries[peer] = Try(progress, began_s, answered=True)
                site.changed.fire()
                now_s = time.monotonic()
                due_s = min(max(due_s, now_s - BURST_S), now_s) + TELL_EVERY_S
                await site.until(lambda: self._progress(peer) != progress)  # noqa: B023
                await site.until(lambda: site.awaiting_notes, due_s - time.monotonic())
                pause_s = TELL_EVERY_S

    def _progress(self, peer: str) -> object:
        """Changes with all that this site must not forget, and when `peer` has forgotten it."""
        site = self._site
        datasets = [(d, site.rows.last_change_us(d.name)) for d in site.rows.datasets()]
        ledgers = site.rows.store.state.ledgers.values()
        seals = [(next(reversed(each.seals.values()), 0), len(each.bars)) for each in ledgers]
        state, confirmed = site.state, (seals, [each() for each in site.host.log.confirmed])
        paid_job = site.engine.budget.enforced and next(reversed(state.closed), None)
        models, losses = dict(state.models), state.history.losses
        return datasets, confirmed, models, paid_job, losses, self._view_for(peer), self._askings

    def _has_untold_rows(self, peer: str) -> bool:
        rows, told_us = self._site.rows, self._site.state.history.told_to(peer).confirmed.time_us
        return any(rows.last_change_us(dataset.name) > told_us for dataset in rows.datasets())

    def _view_for(self, peer: str) -> object:
        history = self._site.state.history
        setbacks = history.heard_from(peer).setbacks, history.told_to(peer).confirmed.epoch
        return self._membership.view(), setbacks, self._membership.doubted()

    def _signs_of_life(self, peer: str) -> object:
        """Changes when a site that was away is worth another try."""
        state = self._site.state
        return state.history.heard_from(peer), dict(state.numbers), self._progress(peer)

    async def _tell(self, peer: str, job: str | None, backoff: Backoff | None = None) -> None:
        site = self._site
        since_us, stamps = site.host.log.applied_time_us, self._stamps()
        while (told := site.state.history.told_to(peer)).confirmed.time_us <= since_us:
            if told.offered == told.confirmed:
                await site.propose(OfferMark(peer, (await site.host.clock.read()).least_us))
                continue
            if not site.is_proven() and self._left_strays.get(peer) != told.offered.epoch:
                await site.leave_strays(peer, self._cleared_us)
                self._left_strays[peer] = told.offered.epoch
            request = (told, site.state.history.losses)
            failpoint("jobs.before_tell_history")
            try:
                answer = await site.border.call(
                    peer, HISTORY, request, job=job, timeout_s=CALL_TIMEOUT_S, backoff=backoff
                )
            except Conflict as error:
                await site.host.log.sync()
                if site.state.history.told_to(peer) != told:
                    continue
                await site.host.log.restoring.propose(Freeze(REPLACED))
                raise Unavailable(str(error)) from None
            failpoint("jobs.after_tell_history")
            backup_us = site.started()[0]
            await site.propose(CheckMark(site.name, peer, answer, site.peers, backup_us, True))
        marked = site.marked.get(peer, {})
        site.marked[peer] = {name: max(us, marked.get(name, 0)) for name, us in stamps.items()}
        self._checked.add(peer)
        site.changed.fire()

    async def _hear(self, peer: str, request: Request) -> Remembered:
        """Machines that a restore has replaced still have keys, but not the site's addresses."""
        site, mark = self._site, request[0].offered
        if mark.epoch > site.state.history.heard_from(peer).mark.epoch:
            standing = await site.border.call(peer, STANDING, None, timeout_s=CALL_TIMEOUT_S)
            if standing.told.offered != mark:
                raise Conflict(f"site {site.name} reaches site {peer} on other machines")
        await site.pass_strays_on(peer)  # so that no job of that site gets past them
        await site.brief(peer)  # nor its readers past the versions that it has missed
        await site.propose(HearMark(peer, *request))
        return site.state.history.heard_from(peer)

"""Requests that only the leader can serve, made from any node and repeated after a failover."""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, TypeVar

from msgspec import Struct
from msgspec.msgpack import encode

from farspan.errors import Unavailable
from farspan.failpoints import failpoint
from farspan.sitelog.diagnosis import diagnose
from farspan.sitelog.keepers import changed_roster
from farspan.sitelog.leadership import Leadership
from farspan.sitelog.machine import ATTEMPTED
from farspan.sitelog.messages import FORMAT, Change, DrainNode, RemoveNode
from farspan.sitelog.replica import Replica
from farspan.sitelog.table import Outcome
from farspan.transport import attempts
from farspan.transport.rpc import Method, Rpc, calling_node

MAX_UNCOMMITTED = 8192
RETRY_S = 0.05

Body = TypeVar("Body")


class Done(Struct, frozen=True, array_like=True):
    """The leader's answer: the caller goes on once it has applied entry `index`."""

    index: int
    outcome: Outcome = Outcome()


# Each request names the term it is meant for, so a straggler cannot land after its own retry.
PROPOSE: Method[tuple[int, tuple[str, bytes]], Done] = Method(
    f"sitelog.{FORMAT}.propose", tuple[int, tuple[str, bytes]], Done
)
PROPOSE_FOR: Method[tuple[int, tuple[str, bytes, bytes]], Done] = Method(
    f"sitelog.{FORMAT}.propose_for", tuple[int, tuple[str, bytes, bytes]], Done
)
"""With the attempt at a client's request. A node joins a site of any release by `PROPOSE`."""
READ: Method[tuple[int, None], Done] = Method(f"sitelog.{FORMAT}.read", tuple[int, None], Done)
CHANGE: Method[tuple[int, Change], Done] = Method(
    f"sitelog.{FORMAT}.change", tuple[int, Change], Done
)

# A list, since tasks that a duty starts inherit it, and may outlive the duty.
_duty_terms: ContextVar[list[int]] = ContextVar("duty")


@contextmanager
def on_duty(term: int) -> Iterator[None]:
    """What is proposed within it can be logged only in that term.

    A deposed leader's command could otherwise land after its successor has finished the work.
    """
    _duty_terms.set(held := [term])
    try:
        yield
    finally:
        held.clear()


class Requests:
    def __init__(self, replica: Replica, rpc: Rpc, now_us: Callable[[], int]) -> None:
        self._replica = replica
        self._rpc = rpc
        self._now_us = now_us
        self._attempts: set[asyncio.Timeout] = set()
        self._outcomes: dict[tuple[int, int], asyncio.Future[Outcome]] = {}
        replica.on_outcome = self._settle
        replica.on_new_leader = self._abandon
        rpc.serve(PROPOSE, self._serve_propose)
        rpc.serve(PROPOSE_FOR, self._serve_propose)
        rpc.serve(READ, self._serve_read)
        rpc.serve(CHANGE, self._serve_change)

    async def propose(self, table: str, command: bytes, timeout_s: float) -> Outcome:
        if attempt := attempts.current():
            return await self._ask(PROPOSE_FOR, (table, command, encode(attempt)), timeout_s)
        return await self._ask(PROPOSE, (table, command), timeout_s)

    async def sync(self, timeout_s: float) -> None:
        await self._ask(READ, None, timeout_s)

    async def change(self, change: Change, timeout_s: float) -> None:
        await self._ask(CHANGE, change, timeout_s)

    async def _ask(
        self, method: Method[tuple[int, Body], Done], body: Body, timeout_s: float
    ) -> Outcome:
        replica = self._replica
        cause = "its keepers are slow or cannot write to disk"
        try:
            async with asyncio.timeout(timeout_s):
                while True:
                    await replica.changed.until(lambda: replica.core.leader)
                    if any(term != replica.core.term for term in _duty_terms.get([])):
                        raise self._deposed()
                    try:
                        return await self._attempt(method, body)
                    except TimeoutError:
                        continue
                    except Unavailable as error:
                        cause = str(error)
                        await replica.changed.wait(RETRY_S)
        except TimeoutError:
            cause = diagnose(replica.core, replica.disk_error) or cause
            raise Unavailable(f"the site log did not answer in {timeout_s:g} s: {cause}") from None

    async def _attempt(self, method: Method[Any, Done], body: object) -> Outcome:
        replica, core = self._replica, self._replica.core
        assert core.leader is not None
        async with asyncio.timeout(None) as attempt:
            self._attempts.add(attempt)
            try:
                done = await self._rpc.call(core.leader, method, (core.term, body), None)
                # Applied entries count only once they are known to be this leader's.
                await replica.stepped.until(
                    lambda: min(replica.machine.applied, core.matched) >= done.index
                )
                return done.outcome
            finally:
                self._attempts.discard(attempt)

    def _abandon(self) -> None:
        """The leader has changed, so calls to the old one start again."""
        while self._attempts:
            self._attempts.pop().reschedule(0)
        for waiter in self._outcomes.values():
            if not waiter.done():
                waiter.set_exception(self._deposed())

    def _settle(self, index: int, outcome: Outcome) -> None:
        waiter = self._outcomes.get((self._replica.core.term, index))
        if waiter is not None and not waiter.done():
            waiter.set_result(outcome)

    def _deposed(self) -> Unavailable:
        return Unavailable(f"node {self._replica.core.node} no longer leads")

    def _leadership(self, term: int) -> Leadership:
        core = self._replica.core
        if core.leadership is None or core.term != term:
            raise self._deposed()
        return core.leadership

    async def _serve_propose(
        self, request: tuple[int, tuple[str, bytes, *tuple[bytes, ...]]]
    ) -> Done:
        term, (table, command, *attempt) = request
        core = self._replica.core
        if core.journal.last - core.journal.commit >= MAX_UNCOMMITTED:
            raise Unavailable(f"{MAX_UNCOMMITTED} entries are waiting for the keepers' disks")
        machine = self._replica.machine
        if machine.unverified is not None and machine.table(table).restorable:
            raise Unavailable(f"node {core.node} has yet to compare its tables with the site's")
        await self._replica.stepped.until(lambda: not core.handing_over)
        if attempt:
            table, command = ATTEMPTED, encode((table, command, *attempt))
        now_us = max(self._now_us(), self._replica.machine.restoring.past_us + 1)
        index = self._leadership(term).append(now_us, table, command)
        self._leadership(term).note_waiting(calling_node.get(), index)
        waiter = self._outcomes[term, index] = asyncio.get_running_loop().create_future()
        self._replica.step_soon()
        try:
            outcome = await waiter
        finally:
            del self._outcomes[term, index]
        failpoint("sitelog.before_answer")
        return Done(index, outcome)

    async def _serve_read(self, request: tuple[int, None]) -> Done:
        term, replica = request[0], self._replica
        await replica.changed.until(lambda: self._leadership(term).established)
        index, beat = replica.core.journal.commit, self._leadership(term).begin_read()
        self._leadership(term).note_waiting(calling_node.get(), index)
        replica.step_soon()
        await replica.stepped.until(lambda: self._leadership(term).confirmed_beat() >= beat)
        return Done(index)

    async def _serve_change(self, request: tuple[int, Change]) -> Done:
        term, change = request
        replica, core = self._replica, self._replica.core
        while True:
            await replica.stepped.until(
                lambda: self._leadership(term).established and core.journal.settled
            )
            roster = changed_roster(core.journal.roster, change, core.live)
            if roster is core.journal.roster:
                return await self._serve_read((term, None))
            if change == RemoveNode(core.node):  # it drains, and its successor removes it
                roster = changed_roster(core.journal.roster, DrainNode(core.node, True), core.live)
            if roster is not core.journal.roster:
                self._leadership(term).append(self._now_us(), roster=roster)
                replica.step_soon()
            await replica.stepped.wait()

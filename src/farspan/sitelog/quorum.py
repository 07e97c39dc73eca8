"""Confirms without a leader that this node's copy of a table is current.

A committed entry is in the logs of most keepers, and so is any change of who they are. So if most
keepers have neither an entry of the table nor a roster past the last entry that this node applied,
the table has not changed since. This rests on no clock, and a restarted node does not count.
"""

import asyncio
from contextlib import suppress

from msgspec import Struct

from farspan.errors import Unavailable
from farspan.sitelog.journal import Journal
from farspan.sitelog.machine import opened
from farspan.sitelog.messages import FORMAT, Record
from farspan.sitelog.replica import Replica
from farspan.sitelog.restoring import RESTORING
from farspan.transport.rpc import Method, Rpc

ANSWER_TIMEOUT_S = 1.0


class Question(Struct, frozen=True, array_like=True):
    """Does this run of your process know of no change to `table` after this entry?"""

    incarnation: int
    table: str
    term: int
    applied: int


UNCHANGED: Method[Question, bool] = Method(f"sitelog.{FORMAT}.unchanged", Question, bool)


def unchanged(journal: Journal, table: str, term: int, applied: int) -> bool:
    """Whether a log has nothing after entry (`term`, `applied`) that could change the table."""
    if journal.last < applied:
        return journal.position[0] <= term  # a later term would be a recovery's
    later = (journal[index] for index in range(applied + 1, journal.last + 1))
    return journal.holds(term, applied) and not any(_may_change(each, table) for each in later)


def _may_change(record: Record, table: str) -> bool:
    """A client's request names its table inside, and a restore replaces every table."""
    return record.roster is not None or opened(record)[0] in (table, RESTORING)


class QuorumReads:
    def __init__(self, replica: Replica, rpc: Rpc) -> None:
        self._replica = replica
        self._rpc = rpc
        rpc.serve(UNCHANGED, self._answer)

    async def is_current(self, table: str) -> bool:
        """True if this node has applied each of the table's entries committed before the call."""
        core, machine = self._replica.core, self._replica.machine
        journal, applied = core.journal, machine.applied
        if machine.installs != journal.installs or not journal.base <= applied <= journal.last:
            return False
        roster, term = journal.roster, journal[applied].term
        if not unchanged(journal, table, term, applied):
            return False
        asking = [
            asyncio.create_task(self._ask(node, Question(incarnation, table, term, applied)))
            for node, incarnation in roster.keepers.items()
        ]
        try:
            agreeing = 0
            for answer in asyncio.as_completed(asking):
                if (agrees := await answer) is False:
                    return False
                agreeing += bool(agrees)
                if agreeing >= roster.quorum:
                    return True
            return False
        finally:
            for task in asking:
                task.cancel()

    async def _ask(self, node: str, question: Question) -> bool | None:
        with suppress(Unavailable):
            return await self._rpc.call(node, UNCHANGED, question, ANSWER_TIMEOUT_S)
        return None

    async def _answer(self, question: Question) -> bool:
        core = self._replica.core
        if question.incarnation != core.incarnation:
            raise Unavailable(f"node {core.node} has restarted, and is no keeper")
        return unchanged(core.journal, question.table, question.term, question.applied)

"""Makes copies again when they are lost, corrupt, or on a node that is away or leaving.

With nothing else to do, it moves one copy of each compacted file to the node that jobs read it at.
"""

import asyncio
import logging
import random
import time

from farspan.config import COPIES
from farspan.dataflow.homes import home
from farspan.errors import Unavailable
from farspan.failpoints import failpoint
from farspan.rows.commands.upkeep import Recopied
from farspan.rows.records import SLOTS
from farspan.rows.state import File
from farspan.rows.store import CALL_TIMEOUT_S, Store, Whole
from farspan.rows.timing import Timing
from farspan.transport.api import Method

REPAIRS_A_NODE = 2  # at one time
REPAIRS_A_PASS = 256
LONGEST_BACKOFF_TICKS = 10
MOVES_A_NODE = 4  # in one pass, which a repair may have to wait for
LEAST_MOVED_BYTES = 2**20

RECOPY: Method[str, None] = Method("rows.recopy", str, type(None))
MOVE: Method[tuple[str, str], None] = Method("rows.move", tuple[str, str], type(None))

logger = logging.getLogger(__name__)


class Repairer:
    """The leader finds short files. A node with an intact copy verifies it and passes it on."""

    def __init__(self, store: Store, timing: Timing) -> None:
        self._store = store
        self._host = store.host
        self._timing = timing
        self._room = asyncio.Semaphore(REPAIRS_A_NODE)
        self._host.rpc.serve(RECOPY, self._recopy_here)
        self._host.rpc.serve(MOVE, lambda move: self._recopy_here(*move))

    async def run(self) -> None:
        log, timing = self._host.log, self._timing
        seen_s: dict[str, float] = {}
        looked_at, ticks = None, 1
        while True:
            await asyncio.sleep(ticks * timing.tick_s)
            now_s, live = time.monotonic(), log.live()
            seen_s = {n: now_s if n in live else seen_s.get(n, now_s) for n in log.members()}
            safe = {
                node
                for node, member in log.members().items()
                if not member.draining and now_s - seen_s[node] <= timing.repair_after_s
            }
            if looked_at == (view := (log.applied_index, safe, live)):
                continue
            repairs = self._plan(safe, live) or self._plan_moves(live)
            results = await asyncio.gather(*(self._repair(*repair) for repair in repairs))
            looked_at = None if repairs else view
            ticks = min(2 * ticks, LONGEST_BACKOFF_TICKS) if repairs and not any(results) else 1

    def _plan(self, safe: set[str], live: list[str]) -> list[tuple[str, str]]:
        """(source node, file) for some of the files that lack a safe copy."""
        repairs = []
        for name, file in self._store.state.files.items():
            intact = _intact(file)
            if len(safe.intersection(intact)) < COPIES:
                sources = [node for node in intact if node in live]
                if sources:
                    repairs.append((max(sources, key=safe.__contains__), name))
        return random.sample(repairs, min(len(repairs), REPAIRS_A_PASS))

    def _plan_moves(self, live: list[str]) -> list[tuple[str, str, str]]:
        """(source node, file, its home) for some files, while all nodes are up and no job runs."""
        state, members = self._store.state, sorted(self._host.log.members())
        if state.pins or sorted(self._store.open_nodes()) != members:
            return []
        moves = []
        for ledger in state.ledgers.values():
            for name, part in ledger.segments.items():
                file, to = state.files[name], home(part.start, part.stop, SLOTS, members)
                fits = part.slots * len(members) <= SLOTS and file.size_bytes >= LEAST_MOVED_BYTES
                if fits and to not in file.copies and (sources := file.intact_on(live)):
                    moves.append((random.choice(list(sources)), name, to))
        return random.sample(moves, min(len(moves), MOVES_A_NODE * len(members)))

    async def _repair(self, source: str, name: str, to: str | None = None) -> bool:
        try:
            if to:
                await self._store.ask(source, MOVE, (name, to), CALL_TIMEOUT_S)
            else:
                await self._store.ask(source, RECOPY, name, CALL_TIMEOUT_S)
        except Unavailable as error:
            logger.warning("cannot copy row file %s again yet: %s", name, error)
            return False
        return True

    async def _recopy_here(self, name: str, to: str | None = None) -> None:
        store, node = self._store, self._host.config.node
        async with self._room:
            file = store.state.files.get(name)
            if file is None or node not in file.copies:
                raise Unavailable(f"node {node} does not hold it")
            before = dict(file.copies)
            content = await store.read_own(Whole(before[node], file.digest))
            kept = {node: before[node]} if node in store.open_nodes() else {}
            avoid = [other for other in store.open_nodes() if other != to] if to else list(kept)
            after = kept | await store.write(content, COPIES - len(kept), avoid)
        failpoint("rows.before_recopy")
        await store.table.propose(Recopied(name, before, after))
        failpoint("rows.after_recopy")


def _intact(file: File) -> list[str]:
    return [node for node in file.copies if node not in file.damaged]

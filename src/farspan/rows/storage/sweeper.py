"""Keeps one node's disk in line with the log: deletes garbage, and reports lost or bad copies."""

import asyncio
import logging
import math
import os
import random
import re
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from itertools import islice
from typing import NamedTuple

from farspan.concurrency import race
from farspan.disk import is_lost, sync_path
from farspan.errors import Unavailable
from farspan.failpoints import failpoint
from farspan.rows.commands.upkeep import EndEpoch, Mark, Swept
from farspan.rows.state import Purge, epoch_of
from farspan.rows.storage.store import COPY_PATTERN, Store, Whole
from farspan.rows.timing import Timing
from farspan.transport.api import Method

SCRUB_BYTES_PER_S = 20e6  # at most
NOTED_FILES = 16  # at each change of the log
EPOCH_SHARE = 1 / 32  # of an erasure's time, for each of the two epochs that it may wait for

MAKE_ROOM: Method[None, int] = Method("rows.make_room", None, int)
"""Deletes what the log has dropped, gives up the reserve if need be, and tells the free bytes."""

logger = logging.getLogger(__name__)


class Kept(NamedTuple):
    """The copies that the log named at some entry, and that a backup is still reading."""

    entry_index: int = 0
    copies: Collection[str] = ()


class Sweeper:
    """It deletes a copy only if the log has dropped it, or can no longer accept it.

    Both stay true for ever once they are true, so a stale view of the log is safe to act on.
    """

    def __init__(self, store: Store, timing: Timing) -> None:
        self._store = store
        self._host = store.host
        self._timing = timing
        self._named: set[str] = set()  # copies that the log named at the last sweep
        self._named_since: set[str] = set()  # some of those that it has named since
        self._epoch_seen = (-1, 0.0)  # the epoch, and since when
        self._lost_at_start: list[str] | None = None  # files; None until the log knows of them
        self._unchecked: list[str] | None = None  # copies to read before that
        self._inherited: set[str] | None = None  # unnamed copies that the first sweep found
        self._rejected: dict[str, tuple[int, ...]] = {}  # damaged copies, as they were last read
        self.kept: Callable[[], Kept] = Kept
        self._sweeping = asyncio.Lock()
        self._host.rpc.serve(MAKE_ROOM, self._make_room)

    def erased_index(self) -> int:
        """The last entry that retired files with erased rows. No earlier backup may keep them."""
        return max((purge.rewritten_index for purge in self._rewritten()), default=0)

    def chore(self) -> str | None:
        """What must still happen before the site can do without another node's disk."""
        if self._lost_at_start is None:
            return "it is comparing its rows with the site log"
        files, node, live = self._store.state.files, self._host.config.node, self._host.log.live()
        self._lost_at_start = [
            name for name in self._lost_at_start if name in files and node in files[name].damaged
        ]
        count = sum(bool(files[name].intact_on(live)) for name in self._lost_at_start)
        return f"{count} files of rows that it has lost are being copied again" if count else None

    async def run(self) -> None:
        await self._host.log.until(lambda: self._host.log.caught_up)
        await race(self._keep_sweeping(), self._keep_scrubbing(), self._keep_noting())

    async def _keep_noting(self) -> None:
        """A copy that is dropped before any sweep has seen its name would wait for two epochs."""
        node = self._host.config.node
        while True:
            await self._host.log.changed()
            newest = islice(reversed(self._store.state.files.values()), NOTED_FILES)
            self._named_since.update(file.copies[node] for file in newest if node in file.copies)

    async def _keep_sweeping(self) -> None:
        store, swept_at, swept_s = self._store, -1, -math.inf
        while True:
            index = self._host.log.applied_index
            changed = index != swept_at and self._mine().keys() != self._named
            overdue = time.monotonic() > swept_s + self._timing.sweep_s
            if changed or overdue or store.suspects or self._unconfirmed():
                swept_s = time.monotonic() if await self._try_to_sweep() else -math.inf
            swept_at = index
            await asyncio.sleep(self._timing.pause_s(len(store.state.files)))

    async def _make_room(self, _: None) -> int:
        log = self._host.log
        await log.until(lambda: log.caught_up)
        await log.sync()
        await asyncio.shield(self._host.spawn(self._try_to_sweep()))  # it notes what it has seen
        return await self._host.io(self._store.reserves.free_for_rewriting)

    async def _try_to_sweep(self) -> bool:
        try:
            async with self._sweeping:
                await self._sweep()
        except (Unavailable, OSError) as error:
            logger.warning("sweeping the rows folder failed: %s", error)
            return False
        return True

    async def _sweep(self) -> None:
        store, node = self._store, self._host.config.node
        # The log is read first: whatever it names was on the disk before the listing.
        index, epoch, mine = self._host.log.applied_index, store.state.epoch, self._mine()
        unconfirmed, named = self._unconfirmed(), self._named | self._named_since
        self._named_since, kept = set(), self.kept()
        spared = kept.copies if kept.entry_index >= self.erased_index() else ()
        try:
            names = await self._host.io(self._list)
        except OSError as error:
            if is_lost(error):
                await self._report(mine, set())
            raise
        copies = {name for name in names if re.match(COPY_PATTERN, name)}
        unnamed = {copy for copy in copies - mine.keys() if copy not in spared}
        self._named_since |= copies - mine.keys() - unnamed  # they go as soon as the backup ends
        garbage = {copy for copy in unnamed if copy in named or epoch_of(copy) < epoch - 1}
        try:
            await self._host.io(self._delete, garbage, bool(unconfirmed))
        except OSError:
            await self._report(mine, copies)
            raise
        self._named = set(mine)
        waiting = unnamed - garbage
        # Those from before the start may be of an old disk, or of a past that a restore has ended.
        self._inherited = waiting if self._inherited is None else waiting & self._inherited
        if self._inherited and self._rewritten():
            await store.table.propose(EndEpoch(max(map(epoch_of, self._inherited)) + 1))
            await self._sweep()
            return
        await self._report(mine, copies)
        if self._lost_at_start is None:
            await self._check_at_start({c: n for c, n in mine.items() if not self._marked(n)})
            self._lost_at_start = list(filter(self._marked, mine.values()))
        await self._keep_reserve()
        oldest = min(map(epoch_of, waiting), default=math.inf)
        held_up = any(purge.rewritten_epoch >= oldest for purge in unconfirmed)  # and so are all
        if unconfirmed and not held_up:
            for clean in store.caches:
                await clean()
            await store.table.propose(Swept(node, index))
        # If a disk from before an erasure comes back, its first sweep must be free to delete.
        erased = any(purge.rewritten_epoch >= epoch - 1 for purge in self._rewritten())
        shares_s = (EPOCH_SHARE * purge.within_us / 1e6 for purge in unconfirmed if held_up)
        await self._age(epoch, bool(waiting) or erased, min([self._timing.epoch_s, *shares_s]))

    async def _report(self, mine: dict[str, str], copies: set[str]) -> None:
        """Tell the log which copies are lost or back. A disk that fails its sweep needs it most."""
        store, node = self._store, self._host.config.node
        suspects, store.suspects = store.suspects, set()
        trusted = {copy: name for copy, name in mine.items() if not self._marked(name)}
        if lost := {name: copy for copy, name in trusted.items() if copy not in copies}:
            logger.warning("%d copies of rows are missing from this node's disk", len(lost))
            await store.table.propose(Mark(node, lost, damaged=True))
        for copy in suspects & copies & trusted.keys():
            await self._verify(mine[copy], copy)
        await self._verify_if_changed({c: mine[c] for c in copies & mine.keys() - trusted.keys()})

    async def _check_at_start(self, found: dict[str, str]) -> None:
        """Read those of the wrong size, or all if the folder is a copy."""
        files = self._store.state.files
        sizes = {copy: files[name].size_bytes for copy, name in found.items() if name in files}

        def doubtful() -> list[str]:
            every = self._host.from_copy
            return [c for c, size in sizes.items() if every or self._look_at(c)[0] != size]

        if self._unchecked is None:
            self._unchecked = await self._host.io(doubtful)
        while self._unchecked:
            if (copy := self._unchecked[-1]) in found:
                await self._verify(found[copy], copy)
            self._unchecked.pop()

    async def _verify_if_changed(self, marked: dict[str, str]) -> None:
        """So that a copy that has been put back counts at once."""
        now = await self._host.io(lambda: {copy: self._look_at(copy) for copy in marked})
        for copy, name in marked.items():
            if now[copy] != self._rejected.get(copy):
                await self._verify(name, copy)
        self._rejected = now

    def _look_at(self, copy: str) -> tuple[int, ...]:
        """Its size, and what else changes if it is put back."""
        with suppress(OSError):
            found = (self._store.folder / copy).stat()
            return found.st_size, found.st_ino, found.st_ctime_ns
        return (-1,)

    async def _keep_reserve(self) -> None:
        """A node that holds no row may still be a keeper, whose log an erasure needs."""
        store, files = self._store, self._store.state.files
        store.reserves.fit_to(
            sum(files[name].size_bytes for name in self._mine().values()),
            max((file.size_bytes for file in files.values()), default=0),
        )
        if files:
            with suppress(Unavailable):
                await self._host.io(store.reserves.keep)

    async def _age(self, epoch: int, wanted: bool, length_s: float) -> None:
        """End the epoch once it has lasted so long, if that is wanted."""
        wanted &= not self._host.log.frozen  # a restore's copies wait for its end
        if self._epoch_seen[0] != epoch or not wanted:
            self._epoch_seen = (epoch if wanted else -1, time.monotonic())
        elif time.monotonic() > self._epoch_seen[1] + length_s:
            await self._store.table.propose(EndEpoch(epoch))
            self._epoch_seen = epoch + 1, time.monotonic()

    async def _keep_scrubbing(self) -> None:
        """Read every copy now and then, slowly, so that rot is found while the other is good."""
        while True:
            await asyncio.sleep(min(self._timing.scrub_s, self._timing.scrub_round_s))
            await self._scrub()

    async def _scrub(self) -> None:
        timing = self._timing
        unread = list(self._mine().items())
        random.shuffle(unread)  # so that a node that restarts often still covers them all
        for copy, name in unread:
            if file := self._store.state.files.get(name):
                with suppress(Unavailable):
                    if await self._verify(name, copy):
                        continue  # the disk may be dying, so the next is read at once
                share_s = timing.scrub_round_s / len(unread)
                pause_s = max(share_s, file.size_bytes / SCRUB_BYTES_PER_S)
                await asyncio.sleep(min(pause_s, timing.scrub_s))

    async def _verify(self, name: str, copy: str) -> bool:
        """Read a whole copy, correct the log's view of it, and say whether it is damaged."""
        store, node = self._store, self._host.config.node
        file = store.state.files.get(name)
        if file is None or file.copies.get(node) != copy:
            return False
        damaged = await self._host.io(store.verified, Whole(copy, file.digest)) is None
        if damaged != (node in file.damaged):
            logger.warning("copy %s of rows is %s", copy, "damaged" if damaged else "back")
            await store.table.propose(Mark(node, {name: copy}, damaged))
        return damaged

    def _marked(self, name: str) -> bool:
        file = self._store.state.files.get(name)
        return file is None or self._host.config.node in file.damaged

    def _mine(self) -> dict[str, str]:
        """The copies that the log places on this node, and the file that each is of."""
        node, files = self._host.config.node, self._store.state.files
        return {file.copies[node]: name for name, file in files.items() if node in file.copies}

    def _unconfirmed(self) -> list[Purge]:
        """The erasures that were rewritten, and that this node has yet to confirm."""
        confirmed = self._store.state.swept.get(self._host.config.node, 0)
        return [each for each in self._rewritten() if each.rewritten_index > confirmed]

    def _rewritten(self) -> list[Purge]:
        state = self._store.state
        purges = [*(each.purges for each in state.ledgers.values()), *state.deleted_purges.values()]
        return [each for own in purges for each in own.values() if each.rewritten_index]

    def _list(self) -> list[str]:
        folder = self._store.folder
        return os.listdir(folder) if folder.is_dir() else []

    def _delete(self, names: set[str], confirming: bool) -> None:
        """An erasure also rests on earlier sweeps, which may have ended before their sync."""
        for name in names:
            failpoint("rows.before_delete")
            (self._store.folder / name).unlink(missing_ok=True)
        if names or (confirming and self._store.folder.is_dir()):
            sync_path(self._store.folder)

"""What a restore does to the site's history, and a safety net for one that nobody declared.

A node notes which file holds its log. A copy of the folder has that note, and another file. Where
a restore keeps the file, the log is behind its `Tidemark`. One such folder is only an old disk, but
if most nodes start from one, the site has gone back in time.
A snapshot of a whole machine leaves no trace on it, so only other sites can notice that.
"""

import asyncio
import contextlib
import fcntl
import math
import os
from pathlib import Path
from time import monotonic
from typing import BinaryIO, Literal

from msgspec.structs import replace

from farspan.concurrency import together, wait_at_most
from farspan.disk import is_lost, make_folder, write_durably
from farspan.errors import Conflict, NotReady, Unavailable
from farspan.jobs.choices import outweighs
from farspan.jobs.commands import Restored
from farspan.jobs.site import CALL_TIMEOUT_S, RETRY_S, SiteServices
from farspan.jobs.state import Jobs
from farspan.jobs.tidemark import Tidemark, lasting_folder
from farspan.jobs.transitions import apply
from farspan.sitelog.restoring import REPLACED
from farspan.sitelog.store import log_path
from farspan.sitelog.table import Entry
from farspan.transport.api import Method

NOTE_FILE = "log-identity"
CACHE_NOTE_FILE = "cache-identity"  # of the folder that has its tidemark, if that is to last
DOUBT_FILE = "log-restored"  # has the backup's time, until the site has judged it
MOVED_FILE = "log-moved"  # the operator's word that this copy replaces the original
NOTE_EVERY_S = 0.05
LOOK_EVERY_S = 1.0
FS_IOC_GETVERSION = 0x80087601  # Linux: tells a file from earlier ones with its inode number

Origin = Literal["own", "copy", "empty"]
ORIGIN: Method[float, Origin] = Method("jobs.origin_as_of", float, Origin)
"""How a node's folder stood so many seconds ago, when the asking node started."""
STORED: Method[None, int] = Method("jobs.stored_time", None, int)
"""The time of the last entry that a node found on its disk when it started."""


def begin_new_history(restored: Jobs, site: SiteServices, backup_us: int, entry: Entry) -> None:
    """Record the loss in a backup's table, before it replaces that of the empty site.

    The other sites may have told the empty site that it was wiped. That is the same loss, and it
    now reaches back only to the backup.
    """
    history, peers = restored.history, set(restored.membership.members(site.host.config.sites))
    earlier = history.losses
    backup_us = max([backup_us, *(loss.found_us for loss in earlier)])
    apply(restored, Restored(site.name, sorted(peers - {site.name}), backup_us, True), entry)
    (new,), known = history.losses[len(earlier) :], {loss.found_us for loss in earlier}
    wipes = [
        replace(loss, since_us=new.since_us)
        for loss in site.state.history.losses
        if not (loss.settlement or loss.dataset or loss.since_us or loss.found_us in known)
    ]
    history.losses = (*earlier, *(wipes or [new]))
    restored.recovery.in_force = True


async def declare_in_place(site: SiteServices) -> None:
    """The operator's word that the nodes have started from earlier copies of their folders."""
    host = site.host
    await host.log.sync()
    times_us = await together(host.rpc.call(node, STORED, None) for node in host.log.live())
    history = site.state.history
    if not any(times_us) and (loss := history.open_loss()) and history.restored_us < loss.found_us:
        times_us = [loss.since_us]  # replaced machines that have run since their first start
    if not any(times_us):
        raise Conflict(
            f"every node of site {site.name} started with an empty data folder, so nothing was "
            "restored in place; for a backup, run `farspan site restore URL`"
        )
    await site.propose(Restored(site.name, site.peers, min(filter(None, times_us)), True))
    if not site.state.history.open_loss():
        raise Conflict(
            f"site {site.name} has settled a loss since its nodes started; if their folders were "
            "put back after that, restart them all first"
        )
    await site.border.turn_tap_off()


def adopt(data_dir: Path) -> None:
    """The operator's word that a stopped node's folder was moved whole, and has lost nothing."""
    write_durably(data_dir / MOVED_FILE)


class Restores:
    """Runs on every node. Build it before the log is opened."""

    def __init__(self, site: SiteServices) -> None:
        self._site = site
        self._log_file = log_path(site.host.config.data_dir)
        self._note = site.host.config.data_dir / NOTE_FILE
        self._doubt = site.host.config.data_dir / DOUBT_FILE
        self._cache_note = site.host.config.data_dir / CACHE_NOTE_FILE
        self._moved = site.host.config.data_dir / MOVED_FILE
        self._cache = _cache_identity()
        self._origin = self._look()
        self._tidemark = Tidemark(self._log_file, self._origin == "empty")
        self._passed = self._tidemark.read()
        self._backup_us = 0
        self._started_s, self._judged_s = monotonic(), math.inf
        with contextlib.suppress(ValueError):
            self._backup_us, self._origin = int(_noted(self._doubt) or b""), "copy"
        site.host.from_copy = self._moved.exists()
        site.host.rpc.serve(ORIGIN, self._answer)
        site.host.rpc.serve(STORED, lambda _: asyncio.sleep(0, site.host.log.stored_time_us))
        site.host.keep_running("jobs.restores", self._run)
        site.may_be_restored = lambda: self.in_doubt
        site.versions.reads.check_latest = self._check_latest

    @property
    def in_doubt(self) -> bool:
        return self._judged_s == math.inf and self._at_start() == "copy"

    def _at_start(self) -> Origin:
        return "copy" if self._site.host.log.stored_time_us in self._passed else self._origin

    def _look(self) -> Origin:
        if not self._log_file.exists():
            return "empty"
        if self._moved.exists():
            return "own"
        with self._log_file.open("rb") as log:
            copied = _noted(self._note) not in (None, _identity(log))
        noted = _noted(self._cache_note)
        moved = noted and self._cache and noted != self._cache  # its tidemark stayed behind
        return "copy" if copied or moved else "own"

    async def _answer(self, ago_s: float) -> Origin:
        """A node that has caught up only since then may have done so from the copies."""
        return "own" if self._judged_s < monotonic() - ago_s else self._at_start()

    async def _run(self) -> None:
        host = self._site.host
        await host.log.until(lambda: host.log.stored_time_us or host.log.caught_up)
        self._backup_us = self._backup_us or host.log.stored_time_us
        host.from_copy |= self.in_doubt
        if self.in_doubt:  # new entries will hide that, should the node restart before the verdict
            with contextlib.suppress(Unavailable):
                await host.io(write_durably, self._doubt, b"%d" % self._backup_us)
        await host.log.until(lambda: host.log.caught_up)
        while True:
            with contextlib.suppress(FileNotFoundError), self._log_file.open("rb") as log:
                await self._keep_noted(log)  # closing it would release SQLite's lock
            await asyncio.sleep(RETRY_S)

    async def _keep_noted(self, log: BinaryIO) -> None:
        """Until the node has written its log into another file."""
        host, noted = self._site.host, 0
        while True:
            with contextlib.suppress(Unavailable):
                await self._judge()
                await host.io(self._doubt.unlink, True)
                await host.io(write_durably, self._cache_note, self._cache)
                await host.io(write_durably, self._note, _identity(log))
                await host.io(self._moved.unlink, True)
                break
            await asyncio.sleep(RETRY_S)
        while await host.io(_is_at, log, self._log_file):
            moved = host.log.until(lambda: host.log.applied_index != noted)  # noqa: B023
            await wait_at_most(moved, LOOK_EVERY_S)
            if host.log.applied_index != noted and (saved := host.log.saved()):
                await host.io(self._tidemark.write, saved.time_us, host.log.eras)
                noted = saved.index
            if (cache := await host.io(_cache_identity)) != self._cache:  # it was cleaned away
                with contextlib.suppress(Unavailable):
                    await host.io(write_durably, self._cache_note, cache)
                    self._cache, noted = cache, 0
            await asyncio.sleep(NOTE_EVERY_S)

    async def _judge(self) -> None:
        site, host = self._site, self._site.host
        if self.in_doubt:
            await host.log.sync()
            keepers = (node for node, member in host.log.members().items() if member.keeper)
            origins = await together(map(self._ask, {host.config.node, *host.log.live(), *keepers}))
            if len(origins) - origins.count(None) < 2:
                raise Unavailable("no other node can say whether it was restored too")
            if origins.count("copy") > origins.count("own"):
                await site.propose(Restored(site.name, site.peers, self._backup_us, True))
                await site.border.turn_tap_off()
            await host.log.sync()  # another node may have said so
        self._judged_s = min(self._judged_s, monotonic())
        site.changed.fire()

    async def _ask(self, node: str) -> Origin | None:
        host = self._site.host
        try:
            return await host.rpc.call(node, ORIGIN, monotonic() - self._started_s, CALL_TIMEOUT_S)
        except Unavailable:
            if node in host.log.live():
                raise
            return None

    def _check_latest(self, model: str) -> None:
        """Raise NotReady while readers may since have had another version from this site."""
        site, state = self._site, self._site.state
        site.check_not_in_doubt()
        if (restoring := site.host.log.restoring.state).attempt == REPLACED:
            raise NotReady(restoring.refusal)
        unsure = set(site.peers) <= {*state.unasked, *state.recovery.recovering}
        unsure |= bool(state.unasked) and self._may_have_another(model)
        unheard = unsure and (state.unasked or site.is_empty()) and state.history.open_loss()
        if unheard or (state.history.losses and site.lacking(model)):
            raise NotReady(
                f"site {site.name} was restored, and has yet to get the latest version of model "
                f"{model} from another site; versions can still be opened by number"
            )
        site.check_not_behind(model, "versions can still be opened by number")
        for peer in site.peers:
            held = state.held_choices.get(peer, {}).get(model)
            if held and state.shares(model, held.model_id) and outweighs(site, model, held):
                raise NotReady(
                    f"site {peer} has chosen version {held.to} of model {model}, and site "
                    f"{site.name} has yet to hear from the others that it was not retired; "
                    "versions can still be opened by number"
                )

    def _may_have_another(self, model: str) -> bool:
        """Every site sees a job's number, but any one may alone know of a commit or a rollback."""
        state, latest = self._site.state, self._site.versions.latest(model) or 0
        first = state.models[model].first_version if model in state.models else 0
        return state.highest_number(model) > min(latest, first)


def _is_at(file: BinaryIO, path: Path) -> bool:
    return os.path.samestat(os.fstat(file.fileno()), path.stat())


def _noted(path: Path) -> bytes | None:
    """A note that cannot be read matches nothing, like a damaged one, so the other nodes decide."""
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return None
    except OSError as error:
        if not is_lost(error):
            raise
        return b"unreadable"


def _cache_identity() -> bytes:
    """Empty unless there is a cache folder that is meant to last."""
    with contextlib.suppress(OSError):
        if folder := lasting_folder():
            make_folder(folder)
            descriptor = os.open(folder, os.O_RDONLY)
            try:
                return _identity(descriptor)
            finally:
                os.close(descriptor)
    return b""


def _identity(file: BinaryIO | int) -> bytes:
    descriptor, generation = file if isinstance(file, int) else file.fileno(), b""
    with contextlib.suppress(OSError):  # not every file system has generations
        generation = fcntl.ioctl(file, FS_IOC_GETVERSION, bytes(8))
    return f"{os.fstat(descriptor).st_ino} {generation.hex()}\n".encode()

"""The parts of a site that backups and restores work with, and their own table."""

from collections.abc import Collection
from contextlib import suppress

from msgspec import Struct

from farspan.backup.api import Backup, Reached
from farspan.backup.contents import reached
from farspan.backup.pins import Pins
from farspan.backup.transfer import Transfer
from farspan.errors import NotFound
from farspan.jobs.commands import NoteListed
from farspan.jobs.recovery import Listed
from farspan.jobs.site import SiteServices
from farspan.rows.state import State
from farspan.sitelog.restoring import REPLACED, Thaw
from farspan.sitelog.table import Entry

TABLE = "backups"
KEPT_TIMES = 1000
LISTED_LOADS = 20  # of each dataset, which are enough to tell that its list is out of date


class Backups(Struct):
    """The table's state."""

    secret: bytes = b""  # names and encrypts the stored files; a restored site goes on with it
    restored_us: int = 0  # when a restore was last declared
    restored_from: Backup | None = None  # None if that was in place
    backed_up_us: int = 0  # the moment that the newest finished backup holds
    begun_us: list[int] = []  # the `log_us` of the last manifests that it may have written


class NoteBackup(Struct, tag="Draw"):
    """Before the first backup, the secret that it has drawn. After each, also its time."""

    secret: bytes
    time_us: int = 0
    begun_us: int = 0  # just before the store is pruned to make room, or a manifest is written


class DeclareInPlace(Struct, tag=True):
    pass


def _apply(state: Backups, command: NoteBackup | DeclareInPlace, entry: Entry) -> None:
    if isinstance(command, NoteBackup):
        state.secret = state.secret or command.secret
        state.backed_up_us = command.time_us or state.backed_up_us
        if command.begun_us:
            state.begun_us = [*state.begun_us[1 - KEPT_TIMES :], command.begun_us]
    else:
        state.restored_us, state.restored_from = entry.time_us, None


class Site:
    def __init__(self, services: SiteServices, release: str, folder_version: int) -> None:
        self.services = services
        self.host = host = services.host
        self.name = services.name
        self.release = release
        self.folder_version = folder_version
        self.table = host.log.table(TABLE, Backups, NoteBackup | DeclareInPlace, Backups(), _apply)
        services.declared_us = lambda: self.table.state.restored_us
        host.log.confirmed.append(lambda: self.table.state.begun_us[-2:])
        self.pins = Pins(host, services.rows, services.versions)
        self.transfer = Transfer(host, services.rows, services.versions)

    async def reinstate(self) -> None:
        """A restore is the operator's word that these machines are the site."""
        await (log := self.host.log).sync()
        if log.restoring.state.attempt == REPLACED:
            await log.restoring.propose(Thaw(REPLACED))

    async def deleted(self, rows: State) -> list[str]:
        """Its datasets that another site is known to have deleted."""
        await self.services.await_check()
        views = self.services.state.membership.heard.values()
        datasets = (ledger.dataset for ledger in rows.ledgers.values())
        return [d.name for d in datasets if any(view.deletion(d.name).covers(d) for view in views)]

    async def reached(self, deleted: Collection[str]) -> dict[str, Reached]:
        """The operator will not repeat these loads, so the site notes which it has shown."""
        rows = self.services.rows
        for dataset in rows.datasets():
            with suppress(NotFound):
                await rows.loads(dataset.name)  # it waits until an earlier release's are converted
        shown = {n: each for n, each in reached(rows.store.state).items() if n not in deleted}
        ids = {name: [*each.loads[-LISTED_LOADS:], each.last_batch] for name, each in shown.items()}
        listed = [Listed(rows.dataset(name), list(filter(None, ids[name]))) for name in shown]
        await self.services.propose(NoteListed(listed))
        return shown

    def is_replaying(self) -> bool:
        """Whether a restore was declared, and `site resume` has not followed."""
        restored_us, losses = self.table.state.restored_us, self.services.state.history.losses
        return any(x.found_us <= restored_us and not (x.settlement or x.dataset) for x in losses)

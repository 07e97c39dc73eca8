"""Deletes old backups from the store, and then whatever no backup needs."""

from collections.abc import Collection

from farspan.backup.manifest import expired
from farspan.backup.repository import FILES, MANIFESTS, Repository
from farspan.backup.site import Site
from farspan.backup.transfer import THREADS
from farspan.border.accounts import DAY_US
from farspan.concurrency import together
from farspan.errors import FarspanError, Unavailable
from farspan.failpoints import failpoint


class Pruning:
    """Runs on the leader, while no node uploads."""

    def __init__(self, site: Site, repository: Repository, keep_days: float | None) -> None:
        self._log = site.host.log
        self._run = site.transfer.run
        self._repository = repository
        self._keep_days = keep_days
        self.pruned: list[str] = []
        self.notes: list[str] = []  # of the last pruning

    def due(self, names: list[str], now_us: int) -> list[str]:
        days = self._keep_days
        return [] if days is None else expired(names, now_us - int(days * DAY_US))

    async def prune(self, now_us: int, unsettled: bool, spared: Collection[str] = ()) -> set[str]:
        """Manifests go before their files. Returns the files that went."""
        repository, self.notes = self._repository, []
        old = self.due(await self._run(repository.names), now_us)
        if old and unsettled:
            old = []
            self.notes += ["no backup was pruned, because the site has a loss that is not settled"]
        for name in old:
            await self._run(repository.delete, MANIFESTS, name)
            self.pruned.append(name)
        unused = (await self._unused()).difference(spared)
        await self._log.sync()  # a leader that was replaced learns so, and stops
        failpoint("backup.before_prune")
        left = set(unused)
        await together(self._delete(left) for _ in range(THREADS))
        try:
            await self._run(repository.abort_uploads)
        except FarspanError as error:
            self.notes.append(f"rows may stay in the parts of unfinished uploads: {error}")
        return unused

    async def _unused(self) -> set[str]:
        # The files are listed first, so each that another leader's backup needs is new or named.
        repository = self._repository
        unused = set(await self._run(repository.files))
        for name in await self._run(repository.names):
            try:
                unused -= (await self._run(repository.manifest, name)).head.files.keys()
            except Unavailable:
                raise
            except FarspanError as error:
                self.notes.append(f"no file was pruned, because {error}")
                return set()
        return unused

    async def _delete(self, names: set[str]) -> None:
        while names:
            await self._run(self._repository.delete, FILES, names.pop())

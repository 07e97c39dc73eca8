"""Deletes old backups from the store, and then whatever no backup needs."""

from collections.abc import Collection

from farspan.backup.manifest import expired, superseded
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
        self._carried = site.services.carried
        self._run = site.transfer.run
        self._repository = repository
        self._keep_days = keep_days
        self.pruned: list[str] = []
        self.notes: list[str] = []  # of the last pruning

    async def dated(self, now_us: int) -> int:
        """For a backup's name. By clocks that are behind, it and all before it would look old."""
        return now_us - min((await self._carried.read(now_us)).leap_us, 0)

    async def due(self, names: list[str], now_us: int) -> list[str]:
        """Since the clocks may have leapt, steady clocks or later backups must confirm an age."""
        if (days := self._keep_days) is None:
            return []
        before_us, leap_us = now_us - int(days * DAY_US), (await self._carried.read(now_us)).leap_us
        confirmed = {*expired(names, before_us - leap_us), *superseded(names, days)}
        return [name for name in expired(names, before_us - min(leap_us, 0)) if name in confirmed]

    async def prune(self, now_us: int, unsettled: bool, spared: Collection[str] = ()) -> set[str]:
        """Manifests go before their files. Returns the files that went."""
        repository, self.notes = self._repository, []
        old = await self.due(await self._run(repository.names), now_us)
        if old and unsettled:
            old = []
            self.notes += ["no backup was pruned, because the site has a loss that is not settled"]
        released = set[str]()
        for name in old:
            if not isinstance(files := await self._files_of(name), FarspanError):
                released |= files
            await self._run(repository.delete, MANIFESTS, name)
            self.pruned.append(name)
        unused = (await self._unused(released)).difference(spared)
        await self._log.sync()  # or the files may be those of a later leader's backup
        failpoint("backup.before_prune")
        left = set(unused)
        await together(self._delete(left) for _ in range(THREADS))
        try:
            await self._run(repository.abort_uploads)
        except FarspanError as error:
            self.notes.append(f"rows may stay in the parts of unfinished uploads: {error}")
        return unused

    async def _unused(self, released: set[str]) -> set[str]:
        """A manifest that cannot be read may need any file but those that had gone before it."""
        # The files are listed first, so each that another leader's backup needs is new or named.
        unused = set(await self._run(self._repository.files))
        for earlier, name in enumerate(await self._run(self._repository.names)):
            if isinstance(needed := await self._files_of(name), FarspanError):
                unused &= released if earlier else set()
                kept = "some unused files stay" if unused else "no file was pruned"
                self.notes.append(f"{kept}, because {needed}")
            else:
                unused -= needed
        return unused

    async def _files_of(self, backup: str) -> set[str] | FarspanError:
        try:
            return set((await self._run(self._repository.manifest, backup)).head.files)
        except Unavailable:
            raise
        except FarspanError as error:
            return error

    async def _delete(self, names: set[str]) -> None:
        while names:
            name = names.pop()
            await self._log.sync()  # a leader that was replaced learns so, and stops
            await self._run(self._repository.delete, FILES, name)

"""The endpoints of backups and restores. Any node answers them, and the leader does the work.

A client repeats its request until it has ended. A new leader then begins it again, and finds the
files that were already moved. So neither the store's credentials nor any key enters the site log.
"""

import asyncio
import logging
import os
from collections.abc import Awaitable, Callable
from pathlib import Path

from aiohttp import web

from farspan.backup.api import POLL_S, BackupRequest, Location, Progress, Report, RestoreRequest
from farspan.backup.making import Making
from farspan.backup.restoring import Restoring
from farspan.backup.site import DeclareInPlace, Site
from farspan.concurrency import first_of
from farspan.errors import BadInput, FarspanError, Forbidden, Unavailable
from farspan.jobs.restores import declare_in_place
from farspan.jobs.site import SiteServices
from farspan.sitelog.requests import on_duty
from farspan.transport import attempts
from farspan.transport.api import Failure, Method
from farspan.transport.http import json_response, path_name, read_json

ATTEMPTS = 4
RETRY_S = 1.5  # together, they outlast the time that it takes to see a node down
KEPT_RUNS = 16

BACK_UP: Method[tuple[str, BackupRequest], Progress] = Method(
    "backup.back_up", tuple[str, BackupRequest], Progress
)
RESTORE: Method[tuple[str, RestoreRequest], Progress] = Method(
    "backup.restore", tuple[str, RestoreRequest], Progress
)

logger = logging.getLogger(__name__)


class BackupService:
    """Wires this package into a node."""

    def __init__(self, services: SiteServices, release: str, folder_version: int) -> None:
        self.site = Site(services, release, folder_version)
        self._host = host = services.host
        self._runs: dict[str, tuple[Progress, asyncio.Task[None]]] = {}  # by id, oldest first
        host.rpc.serve(BACK_UP, lambda request: self._follow(*request))
        host.rpc.serve(RESTORE, lambda request: self._follow(*request))
        host.api.route("POST", "/v1/backups", "admin", self._list)
        host.api.route("PUT", "/v1/backups/{run}", "admin", self._back_up)
        host.api.route("PUT", "/v1/restores/{run}", "admin", self._restore)
        host.api.route("POST", "/v1/restores", "admin", self._restore_in_place)

    async def _list(self, request: web.Request) -> web.Response:
        transfer = self.site.transfer
        repository = await transfer.open(self._checked(await read_json(request, Location)))
        names = await transfer.run(repository.names)
        return json_response([await transfer.run(repository.summary, name) for name in names])

    async def _back_up(self, request: web.Request) -> web.Response:
        asked = path_name(request, "run"), await read_json(request, BackupRequest)
        return json_response(await self.site.services.ask_leader(BACK_UP, asked))

    async def _restore(self, request: web.Request) -> web.Response:
        asked = path_name(request, "run"), await read_json(request, RestoreRequest)
        return json_response(await self.site.services.ask_leader(RESTORE, asked))

    async def _restore_in_place(self, _request: web.Request) -> web.Response:
        site, rows = self.site, self.site.services.rows
        await site.reinstate()
        await declare_in_place(site.services)
        await rows.set_replaying(True)
        await site.table.propose(DeclareInPlace())
        return json_response(await site.reached(await site.deleted(rows.store.state)))

    def _checked(self, location: Location) -> Location:
        if not location.s3:
            folder, data_dir = Path(location.path), self._host.config.data_dir
            if not folder.is_absolute() or "\0" in location.path:
                raise BadInput(f"{location.path!r} is not an absolute path")
            if Path(os.path.normpath(folder / self.site.name)).is_relative_to(data_dir):
                raise BadInput(f"{folder} is inside a node's data folder; choose another")
        return location

    async def _follow(self, run: str, request: BackupRequest | RestoreRequest) -> Progress:
        """Begin the run if it is new and its turn has come, and wait a little for its end."""
        self._checked(request.location)
        if run not in self._runs and (others := self._running()):
            await asyncio.wait(others, timeout=POLL_S)
        if run not in self._runs:
            if self._running():
                return Progress()
            progress = Progress(phase="starting")
            self._runs[run] = progress, self._host.spawn(self._lead(run, request, progress))
            for old in list(self._runs)[:-KEPT_RUNS]:
                del self._runs[old]
        progress, task = self._runs[run]
        await asyncio.wait([task], timeout=POLL_S)
        return progress

    def _running(self) -> list[asyncio.Task[None]]:
        return [task for _, task in self._runs.values() if not task.done()]

    async def _lead(
        self, run: str, request: BackupRequest | RestoreRequest, progress: Progress
    ) -> None:
        log, term = self._host.log, self._host.log.term

        def deposed() -> bool:
            return not log.is_leader or log.term != term

        async def watch() -> None:
            await log.until(deposed)
            raise Unavailable("the leader has changed")

        async def attempt() -> Report:
            repository = await self.site.transfer.open(request.location)
            if isinstance(request, RestoreRequest):
                return await Restoring(self.site, repository, request, progress).restore()
            for _ in range(max(1, len(self.site.services.rows.datasets()))):  # each is rewritten
                if report := await Making(self.site, repository, request, progress).make():
                    return report
            raise Unavailable(
                "the backup was cancelled, because an erasure must remove rows from the files that "
                "it was copying; run it again"
            )

        try:
            with attempts.serving(None), on_duty(term):  # it outlives the client's request
                progress.report = await first_of(_persistently(attempt), watch())
        except FarspanError as error:
            if deposed():
                del self._runs[run]
            else:
                progress.failure = Failure.of(error)
        except Exception as error:
            logger.exception("a backup or restore failed")
            cause = f"internal error ({type(error).__name__}); see the leader's log"
            progress.failure = Failure.of(FarspanError(cause))


async def _persistently(attempt: Callable[[], Awaitable[Report]]) -> Report:
    for _ in range(ATTEMPTS - 1):
        try:
            return await attempt()
        except (Unavailable, Forbidden) as error:  # a store's refusal is lasting once it has lasted
            logger.warning("a backup or restore begins again: %s", error)
            await asyncio.sleep(RETRY_S)
    return await attempt()

"""Keeps a running node's view of certificates current: revocations, and rotated key files."""

import asyncio
import logging

from aiohttp import web

from farspan.errors import BadInput, TooLarge, Unavailable
from farspan.node.api import Revocation, Revoke
from farspan.sitelog.host import Host
from farspan.sitelog.table import Entry
from farspan.transport.api import ANY_CLIENT, Caller
from farspan.transport.http import Route, caller, json_response, read_json

RELOAD_S = 5.0
MAX_REVOCATIONS = 100_000

# What an operator needs when a site cannot catch up. None of it gives rows or versions.
RESCUE_PATHS = {
    "/",
    "/static/{name}",
    "/metrics",
    "/v1/status",
    "/v1/health",
    "/v1/recover",
    "/v1/restart",
    "/v1/faults",
    "/v1/border",  # waits until the node has caught up, and then checks its caller again
}

logger = logging.getLogger(__name__)


def _apply(revoked: dict[str, Revocation], revocation: Revocation, entry: Entry) -> Revocation:
    if len(revoked) >= MAX_REVOCATIONS:
        raise TooLarge(f"{MAX_REVOCATIONS} certificates are revoked; rotate the authority instead")
    certificate = revocation.certificate
    return revoked.setdefault(
        f"{certificate.site}/{certificate.serial}",
        Revocation(certificate, revocation.by, entry.time_us),
    )


class Credentials:
    """Revocations live in the site log, so they reach every node, and open connections too."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self._identity = host.rpc.identity
        self._table = host.log.table("revoked", dict[str, Revocation], Revocation, {}, _apply)
        self._identity.is_revoked = self._is_revoked
        host.api.admit = self._admit
        host.api.route("GET", "/v1/whoami", ANY_CLIENT, self._whoami)
        host.api.route("GET", "/v1/revocations", "admin", self._list)
        host.api.route("POST", "/v1/revocations", "admin", self._revoke)
        host.keep_running("node.reload_keys", self._follow_files)

    def _is_revoked(self, who: Caller) -> bool:
        return f"{who.site}/{who.serial}" in self._table.state

    def _admit(self, route: Route) -> None:
        """A node that has just started may have an old disk, and so not know of a revocation.

        One whose disk hangs would keep its clients waiting, who can go to another.
        """
        log = self._host.log
        if (not log.caught_up or log.left_for_its_disk) and route.path not in RESCUE_PATHS:
            raise Unavailable(log.trouble() or f"node {self._host.config.node} is catching up")

    async def _whoami(self, request: web.Request) -> web.Response:
        return json_response(caller(request))

    async def _list(self, request: web.Request) -> web.Response:
        await self._host.log.sync()
        return json_response(list(self._table.state.values()))

    async def _revoke(self, request: web.Request) -> web.Response:
        certificate = await read_json(request, Revoke)
        if certificate.site not in self._host.config.sites:
            raise BadInput(f"{certificate.site!r} is not among {self._host.config.sites}")
        revocation = Revocation(certificate, caller(request).name)
        revocation = await self._table.propose(revocation, Revocation)
        logger.info("revoked a certificate", extra={"revocation": revocation})
        return json_response(revocation)

    async def _follow_files(self) -> None:
        while True:
            await asyncio.sleep(RELOAD_S)
            try:
                if await self._host.io(self._identity.reload):
                    logger.info("loaded new keys", extra={"serial": self._identity.me.serial})
            except BadInput as error:
                logger.error("keeping the old keys: %s", error)

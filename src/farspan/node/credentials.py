"""Keeps a running node's view of certificates current: revocations, and rotated key files."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable

from aiohttp import web

from farspan.errors import BadInput, Forbidden, TooLarge, Unavailable
from farspan.node.api import Revocation, Revoke
from farspan.sitelog.host import Host
from farspan.sitelog.table import Entry
from farspan.transport.api import ANY_CLIENT, Caller, Method
from farspan.transport.http import Route, caller, json_response, read_json

RELOAD_S = 5.0
MAX_REVOCATIONS = 100_000
ASK_TIMEOUT_S = 0.5

IS_REVOKED: Method[str, bool] = Method("node.is_revoked", str, bool)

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


def _key(holder: Caller | Revoke) -> str:
    return f"{holder.site}/{holder.serial}"


def _apply(revoked: dict[str, Revocation], revocation: Revocation, entry: Entry) -> Revocation:
    if len(revoked) >= MAX_REVOCATIONS:
        raise TooLarge(f"{MAX_REVOCATIONS} certificates are revoked; rotate the authority instead")
    certificate = revocation.certificate
    dated = Revocation(certificate, revocation.by, entry.time_us)
    return revoked.setdefault(_key(certificate), dated)


class Credentials:
    """Revocations live in the site log, so they reach every node, and open connections too."""

    def __init__(self, host: Host, make_room: Callable[[], Awaitable[None]] | None = None) -> None:
        self._host = host
        self._make_room = make_room  # on full disks, for a deletion or a revocation
        self._identity = host.rpc.identity
        self._table = host.log.table("revoked", dict[str, Revocation], Revocation, {}, _apply)
        self._identity.is_revoked = self._is_revoked
        host.log.confirmed.append(lambda: len(self._table.state))
        host.api.admit = self._admit
        host.rpc.serve(IS_REVOKED, self._tell)
        host.api.route("GET", "/v1/whoami", ANY_CLIENT, self._whoami)
        host.api.route("GET", "/v1/revocations", "admin", self._list)
        host.api.route("POST", "/v1/revocations", "admin", self._revoke)
        host.keep_running("node.reload_keys", self._follow_files)
        host.keep_running("node.shed_requests", self._shed_requests)

    def _is_revoked(self, who: Caller) -> bool:
        return self._knows_revoked(_key(who))

    def _knows_revoked(self, key: str) -> bool:
        """A node that has no leader cannot tell which of its last entries were committed."""
        log = self._host.log
        pending = [] if self._is_current() else log.unapplied(self._table)
        return key in self._table.state or any(key == _key(each.certificate) for each in pending)

    def _is_current(self) -> bool:
        return self._host.log.caught_up and self._host.log.leader is not None

    async def _tell(self, key: str) -> bool:
        return self._knows_revoked(key)

    async def _admit(self, route: Route, who: Caller) -> None:
        """A node that has just started may have an old disk, and so not know of a revocation.

        One whose disk hangs would keep its clients waiting, and one of another release might
        misread the log. Their clients can go to another node.
        """
        log = self._host.log
        if route.path not in RESCUE_PATHS:
            if not log.caught_up or log.left_for_its_disk or log.differs:
                raise Unavailable(log.trouble() or f"node {self._host.config.node} is catching up")
            if route.roles <= {"admin", "submitter"}:  # which may log nothing, or not from here
                if self._make_room and (route.verb == "DELETE" or route.path == "/v1/revocations"):
                    await self._make_room()
                await log.log_attempt()
            return
        others = [] if self._is_current() else log.members()
        if any(await asyncio.gather(*(self._ask(node, who) for node in others))):
            raise Forbidden(f"the certificate of {who.name} ({who.serial}) is revoked")

    async def _shed_requests(self) -> None:
        """Those that it took before its disk hung would wait for as long as their clients do."""
        log = self._host.log
        while True:
            await log.until(lambda: log.left_for_its_disk)
            self._host.api.give_up(lambda route: route.path not in RESCUE_PATHS, f"{log.trouble()}")
            await log.until(lambda: not log.left_for_its_disk)

    async def _ask(self, node: str, who: Caller) -> bool:
        with contextlib.suppress(Unavailable):
            return await self._host.rpc.call(node, IS_REVOKED, _key(who), ASK_TIMEOUT_S)
        return False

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
                self._identity.trouble = None
            except BadInput as error:
                self._identity.trouble = f"it keeps its old keys, and would not start: {error}"
                logger.error("keeping the old keys: %s", error)

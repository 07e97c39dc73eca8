"""The operator's requests that change which nodes a site has."""

import logging
from collections.abc import Awaitable, Callable

from aiohttp import web

from farspan.border.other_half import find_gateway
from farspan.errors import NotFound, Refused
from farspan.node.api import AddNode, Drain, MemberStatus, Removal
from farspan.sitelog.host import Host
from farspan.transport.api import ANY_CLIENT
from farspan.transport.http import caller, json_response, path_name, query, read_json

logger = logging.getLogger(__name__)


class Members:
    """``needed_for(node)`` counts what would be short of copies without that node.

    ``outdate_copies()`` keeps a node that has not heard of a drain from adding to that count.
    """

    def __init__(
        self,
        host: Host,
        needed_for: Callable[[str], Awaitable[int]],
        outdate_copies: Callable[[], Awaitable[None]],
    ) -> None:
        self._outdate_copies = outdate_copies
        self._host, self._log = host, host.log
        self._needed_for = needed_for
        host.api.route("GET", "/v1/nodes", ANY_CLIENT, self._list)
        host.api.route("PUT", "/v1/nodes/{node}", "admin", self._add)
        host.api.route("POST", "/v1/nodes/{node}/drain", "admin", self._drain)
        host.api.route("DELETE", "/v1/nodes/{node}", "admin", self._remove)
        host.api.route("POST", "/v1/recover", "admin", self._recover)

    async def _statuses(self) -> list[MemberStatus]:
        live = self._log.live()
        return [
            MemberStatus(
                node=node,
                address=member.address,
                live=node in live,
                leader=node == self._log.leader,
                keeper=member.keeper,
                draining=member.draining,
                needed_for=await self._needed_for(node),
                zone=self._log.placement().zones.get(node),
            )
            for node, member in self._log.members().items()
        ]

    async def _list(self, request: web.Request) -> web.Response:
        await self._log.sync()
        return json_response(await self._statuses())

    async def _add(self, request: web.Request) -> web.Response:
        node = path_name(request, "node")
        await self._log.add_node(node, (await read_json(request, AddNode)).address)
        return await self._done(request, f"added node {node}")

    async def _drain(self, request: web.Request) -> web.Response:
        node = path_name(request, "node")
        draining = (await read_json(request, Drain)).draining
        await self._log.sync()
        if node not in self._log.members():
            raise NotFound(f"this site has no node {node}")
        await self._log.drain_node(node, draining)
        return await self._done(
            request, f"{'began' if draining else 'stopped'} draining node {node}"
        )

    async def _remove(self, request: web.Request) -> web.Response:
        node = path_name(request, "node")
        force = query(request, Removal).force
        await self._log.sync()
        if member := self._log.members().get(node):
            if member.draining:
                await self._outdate_copies()
            needed_for = 0 if force else await self._needed_for(node)
            if not force and (needed_for or not member.draining):
                raise Refused(
                    f"node {node} is not drained: {needed_for} files need it. "
                    f"Run `farspan node drain {node}` first, or pass --force if its disk is gone"
                )
            await self._log.remove_node(node)
            if not member.draining:
                await self._outdate_copies()
        return await self._done(request, f"removed node {node}")

    async def _recover(self, request: web.Request) -> web.Response:
        if not self._log.leader and (found := await find_gateway(self._host)):
            raise Refused(
                f"site {found[0]} reaches node {found[1]}, which leads this site, so the missing "
                "keepers are only cut off, and a recovery would split the site; mend the network, "
                "or stop those nodes for good"
            )
        await self._log.recover()
        return await self._done(request, "recovered the site log")

    async def _done(self, request: web.Request, what: str) -> web.Response:
        logger.info(what, extra={"by": caller(request).name})
        return json_response(await self._statuses())

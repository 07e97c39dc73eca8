"""The health port: plain HTTP for probes that have no certificate. It tells only yes or no."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from http import HTTPStatus

from aiohttp import web

from farspan.node.api import Health
from farspan.transport import sockets

MAX_CONNECTIONS = 64  # anyone may connect, so the oldest gives way
CONNECTION_S = 10.0
READY_TIMEOUT_S = 0.8  # within the second that a probe usually gets


class Probes:
    """`/livez` succeeds while the node's event loop runs, and `/readyz` while the node is ready."""

    def __init__(self, health: Callable[[], Awaitable[Health]]) -> None:
        self._health = health
        self._asking: asyncio.Future[Health] | None = None
        self._http = web.Server(self._answer, access_log=None)

    async def start(self, address: str) -> asyncio.Server:
        loop = asyncio.get_running_loop()
        return await loop.create_server(self._connect, sock=sockets.listen(address))

    def _connect(self) -> asyncio.Protocol:
        for oldest in self._http.connections[: 1 - MAX_CONNECTIONS]:
            oldest.force_close()
        connection = self._http()
        asyncio.get_running_loop().call_later(CONNECTION_S, connection.force_close)
        return connection

    async def _answer(self, request: web.BaseRequest) -> web.Response:
        status = HTTPStatus.OK
        if request.path not in ("/livez", "/readyz"):
            status = HTTPStatus.NOT_FOUND
        elif request.path == "/readyz" and not await self._is_ready():
            status = HTTPStatus.SERVICE_UNAVAILABLE
        response = web.Response(status=status, text=f"{status.phrase}\n")
        response.force_close()
        return response

    async def _is_ready(self) -> bool:
        """Probes share one look at the disk, so that one that hangs takes only one thread."""
        if self._asking is None or self._asking.done():
            self._asking = asyncio.ensure_future(self._health())
        with suppress(OSError):  # which includes the timeout
            return (await asyncio.wait_for(asyncio.shield(self._asking), READY_TIMEOUT_S)).ready
        return False

"""A node's one port: it hands each connection to HTTPS, to calls or to a bulk lane."""

import asyncio
import logging
import socket
from itertools import count
from typing import cast

from farspan.compatible import encode
from farspan.config import NodeConfig
from farspan.errors import Unavailable
from farspan.supervisor import Supervisor
from farspan.transport import sockets
from farspan.transport.api import Failure
from farspan.transport.http import Api
from farspan.transport.identity import Identity
from farspan.transport.rpc import HANDSHAKE_TIMEOUT_S, Rpc

TLS_HANDSHAKE = b"\x16"
ACCEPT_PAUSE_S = 0.1
REFUSED_AT_ONCE = 64

logger = logging.getLogger(__name__)


class _Refusal(asyncio.Protocol):
    """Answers a connection's first request with an error. The client then closes it."""

    def __init__(self, error: Unavailable) -> None:
        body = encode(Failure.of(error))
        self._answer = (
            b"HTTP/1.1 503 Service Unavailable\r\nContent-Type: application/json\r\n"
            b"Content-Length: %d\r\nConnection: close\r\n\r\n%b" % (len(body), body)
        )
        self.ended = asyncio.Event()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        self._transport.write(self._answer)
        self._answer = b""

    def connection_lost(self, exc: Exception | None) -> None:
        self.ended.set()


class Server:
    """Register methods on ``rpc`` and routes on ``api``, then `start`."""

    def __init__(self, config: NodeConfig) -> None:
        self.config = config
        self.identity = Identity(config)
        self.rpc = Rpc(config, self.identity)
        self.api = Api(config, self.identity)
        self._runner = self.api.runner()
        self._tasks: set[asyncio.Task[None]] = set()
        self._shaking: set[asyncio.BaseProtocol] = set()  # admitted, and still in the handshake
        self._refusing = asyncio.Semaphore(REFUSED_AT_ONCE)

    async def start(
        self, listener: socket.socket | None = None, supervisor: Supervisor | None = None
    ) -> None:
        """Serve at the configured address, or on a bound socket, which `close` then closes."""
        self._listener = listener or sockets.listen(self.config.listen)
        self._listener.listen(sockets.BACKLOG)
        self._listener.setblocking(False)
        await self._runner.setup()
        supervisor = supervisor or Supervisor()
        accepting = supervisor.run("transport.accept", self._accept_all, essential=True)
        self._tasks.add(asyncio.create_task(accepting))

    async def close(self) -> None:
        """Drop every connection and cancel every handler."""
        self.rpc.close()
        while self._tasks:  # one more may be accepted before accepting has stopped
            for task in (tasks := list(self._tasks)):
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            self._tasks.difference_update(tasks)
        if self._runner.server is not None:
            self._listener.close()
            for connection in self._runner.server.connections:
                if connection.transport is not None:
                    connection.transport.abort()
            await self._runner.cleanup()

    def connections(self) -> int:
        http = self._runner.server
        return len(self._tasks) - 1 + (len(http.connections) if http else 0)

    async def _accept_all(self) -> None:
        """All that wait in one turn. One a turn would leave a busy node ever further behind."""
        for number in count(1):
            try:
                sock, _ = self._listener.accept()
            except BlockingIOError:
                await sockets.until_readable(self._listener)
                continue
            except OSError as error:
                logger.warning("cannot accept a connection: %s", error)
                await asyncio.sleep(ACCEPT_PAUSE_S)
                continue
            self._start_serving(sock)
            if not number % sockets.BACKLOG:
                await asyncio.sleep(0)

    def _start_serving(self, sock: socket.socket) -> None:
        task = asyncio.create_task(self._serve(sock))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(lambda _: sock.close())  # it may be cancelled before its first step

    async def _serve(self, sock: socket.socket) -> None:
        try:
            with sock:
                sock.setblocking(False)
                async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
                    await sockets.until_readable(sock)
                    is_https = sock.recv(1, socket.MSG_PEEK) == TLS_HANDSHAKE
                    if not is_https:
                        greeting = await sockets.read_exactly(sock, sockets.GREETING_BYTES)
                await (self._serve_https(sock) if is_https else self._serve_node(sock, greeting))
        except OSError as error:
            logger.debug("a connection ended: %r", error)

    async def _serve_https(self, sock: socket.socket) -> None:
        # Only HTTPS is refused at the limit, so that readers cannot crowd out the site's nodes.
        if (http := self._runner.server) is None:
            return
        if len(self._shaking.union(http.connections)) >= self.config.limits.max_connections:
            await self._refuse(sock)
            return
        self._shaking.add(handler := http())
        try:
            await self._shake_hands(sock, handler)
        finally:
            self._shaking.discard(handler)

    async def _refuse(self, sock: socket.socket) -> None:
        """A few at a time, as TLS takes memory. One that cannot be told in time is just closed."""
        most = self.config.limits.max_connections
        cause = f"node {self.config.node} has the {most} connections that `max_connections` allows"
        refusal = _Refusal(Unavailable(cause))
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S), self._refusing:
            transport = await self._shake_hands(sock, refusal)
            try:
                await refusal.ended.wait()
            finally:
                transport.abort()

    async def _shake_hands(
        self, sock: socket.socket, protocol: asyncio.BaseProtocol
    ) -> asyncio.Transport:
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        transport, _ = await asyncio.get_running_loop().connect_accepted_socket(
            lambda: protocol,
            socket.socket(fileno=sock.detach()),
            ssl=self.identity.server_context,
            ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S,
        )
        return transport

    async def _serve_node(self, sock: socket.socket, greeting: bytes) -> None:
        sockets.tune(sock)
        sockets.keep_alive(sock)
        if greeting == sockets.RPC_GREETING:
            await self.rpc.accept(socket.socket(fileno=sock.detach()))
        elif greeting == sockets.BULK_GREETING:
            await self.rpc.bulk.serve(sock, HANDSHAKE_TIMEOUT_S)
        elif greeting in self.rpc.raw_handlers:
            await self.rpc.raw_handlers[greeting](sock)
        elif greeting[:4] == sockets.RPC_GREETING[:4]:
            logger.error("a node greeted with %r, a version that this release lacks", greeting)

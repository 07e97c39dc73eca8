"""The HTTPS API for clients and other sites. Every route names the roles that may use it."""

import asyncio
import logging
import re
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import asynccontextmanager
from typing import Any, NamedTuple, TypeVar, overload

import msgspec
from aiohttp import web

from farspan.compatible import encode
from farspan.config import Limits, NodeConfig
from farspan.errors import BadInput, FarspanError, Forbidden, NotFound, TooLarge, Unavailable
from farspan.specs import Name, plain_words
from farspan.transport import attempts
from farspan.transport.api import ANY_CLIENT, ATTEMPT_HEADER, Caller, Failure, Role
from farspan.transport.identity import Identity
from farspan.transport.memory import Pool, Reservation

__all__ = [
    "ANY_CLIENT",
    "Api",
    "Caller",
    "caller",
    "json_response",
    "path_name",
    "path_value",
    "query",
    "read_body",
    "read_json",
    "reserve",
    "send",
]

IDLE_CONNECTION_S = 60.0  # from the handshake or the last answer, to the end of a request's headers
STALLED_BODY_S = 60.0
STALLED_READER_S = 10.0
PIECE_BYTES = 2**19  # copied or encrypted in one turn of the event loop
SMALL_JSON_BYTES = 2**18
MAX_JSON_VALUES = 2**19
JSON_FOOTPRINT = 6  # bytes for each of the text: two copies, and strings of wide characters
JSON_VALUE_BYTES = 80
POOL_SHARE = 8  # of the node's memory budget
CLIENT_LEFT = 499  # nginx's status, for metrics only

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]
T = TypeVar("T")

logger = logging.getLogger(__name__)

_CALLER = web.RequestKey("caller", Caller)
_RESERVATION = web.RequestKey("reservation", Reservation)
_JSON_STRING = re.compile(rb'"(?:[^"\\]++|\\.)*+"?')
_LIMITS = web.AppKey("limits", Limits)


class Route(NamedTuple):
    verb: str
    path: str
    roles: frozenset[str]


class Api:
    """The routes of one node.

    ``admit`` may refuse an authorised request, and ``observe`` hears of each one's status and time.
    """

    def __init__(self, config: NodeConfig, identity: Identity) -> None:
        self.routes: list[Route] = []
        self.clock_is_astray: Callable[[], bool] = lambda: False
        self.admit: Callable[[Route, Caller], Awaitable[None]] | None = None
        self.observe: Callable[[Route, int, float], None] = lambda route, status, seconds: None
        self._under_way: dict[asyncio.Timeout, Route] = {}
        self._why_given_up = ""
        self._identity = identity
        self._limits = config.limits
        capacity_bytes = min(config.limits.max_buffered_bytes, config.memory_bytes // POOL_SHARE)
        self._read_pool, self._write_pool = Pool(capacity_bytes), Pool(capacity_bytes)
        self._app = web.Application(middlewares=[_errors_as_json])
        self._app[_LIMITS] = config.limits

    def route(self, verb: str, path: str, role: Role | Sequence[Role], handler: Handler) -> None:
        """Serve ``path`` to callers with any of the roles. An admin has every client role.

        The handler is cancelled if its client goes away.
        """
        route = Route(verb, path, frozenset([role] if isinstance(role, str) else role))
        pool = self._read_pool if route.roles & {"reader", "scorer"} else self._write_pool

        async def guarded(request: web.Request) -> web.StreamResponse:
            started_s = time.monotonic()
            status = 500
            try:
                self._authorise(request, route)
                with attempts.serving(request.headers.get(ATTEMPT_HEADER)):
                    async with self._unless_given_up(route):
                        if self.admit:
                            await self.admit(route, request[_CALLER])
                        response = await self._within_limits(request, handler, pool)
                status = response.status
                return response
            except (FarspanError, web.HTTPException) as error:
                status = error.status
                raise
            except asyncio.CancelledError:
                status = CLIENT_LEFT
                raise
            finally:
                self.observe(route, status, time.monotonic() - started_s)

        self._app.router.add_route(verb, path, guarded)
        self.routes.append(route)

    def give_up(self, which: Callable[[Route], bool], cause: str) -> None:
        """End these routes' requests under way with `Unavailable`, as if their clients had left."""
        self._why_given_up = cause
        for scope, route in self._under_way.items():
            if which(route) and not scope.expired():
                scope.reschedule(asyncio.get_running_loop().time())

    @asynccontextmanager
    async def _unless_given_up(self, route: Route) -> AsyncIterator[None]:
        scope = asyncio.timeout(None)
        try:
            async with scope:
                self._under_way[scope] = route
                yield
        except TimeoutError:
            if scope.expired():
                raise Unavailable(self._why_given_up) from None
            raise
        finally:
            del self._under_way[scope]

    def runner(self) -> web.AppRunner:
        return web.AppRunner(
            self._app,
            access_log=None,
            handler_cancellation=True,
            auto_decompress=False,
            tcp_keepalive=False,
            keepalive_timeout=IDLE_CONNECTION_S,
            shutdown_timeout=0.1,
            read_bufsize=2**18,
        )

    def _authorise(self, request: web.Request, route: Route) -> None:
        tls = request.get_extra_info("ssl_object")
        certificate = tls and tls.getpeercert(binary_form=True)
        try:
            who = request[_CALLER] = self._identity.caller(certificate)
        except Forbidden as error:
            if self.clock_is_astray():  # so that the client asks another node
                raise Unavailable(f"this node's clock is far off, and by it {error}") from None
            raise
        if not who.roles & route.roles:
            raise Forbidden(
                f"this request needs the role {' or '.join(sorted(route.roles))}; "
                f"{who.name} of site {who.site} has {', '.join(sorted(who.roles)) or 'none'} here "
                f"({route.verb} {route.path})"
            )
        # A browser offers its certificate to any page that asks, so only our own pages may ask.
        origin = request.headers.get("Origin")
        if origin is not None and origin != f"https://{request.host}":
            raise Forbidden(f"a page from {origin} may not call this node")

    async def _within_limits(
        self, request: web.Request, handler: Handler, pool: Pool
    ) -> web.StreamResponse:
        _check_size(request.content_length or 0, self._limits.max_request_bytes)
        reservation = request[_RESERVATION] = Reservation(pool)
        try:
            response = await handler(request)
            if request.method == "GET" and not response.prepared:  # it may have waited for long
                self._identity.check_not_revoked(request[_CALLER])
            body = response.body if isinstance(response, web.Response) else None
            if isinstance(body, bytes) and len(body) > PIECE_BYTES:
                await reservation.add(max(0, len(body) - reservation.size_bytes))
                return await send(request, body, response.headers, response.status)
            return response
        finally:
            reservation.release()


@web.middleware
async def _errors_as_json(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except web.HTTPException as error:
        if not isinstance(error, web.HTTPNotFound | web.HTTPMethodNotAllowed):
            raise
        return _failed(request, NotFound(f"there is no endpoint {request.method} {request.path}"))
    except FarspanError as error:
        return _failed(request, error)  # kept in a variable, its traceback would pin the body
    except OSError as error:
        return _failed(request, Unavailable(repr(error)))
    except Exception as error:
        resource = request.match_info.route.resource  # the path itself may hold a row's key
        logger.exception("%s %s failed", request.method, resource and resource.canonical)
        cause = f"internal error ({type(error).__name__}); see the node's log"
        return _failed(request, FarspanError(cause))


def _failed(request: web.Request, error: FarspanError) -> web.Response:
    if request.writer.output_size and request.transport is not None:
        request.transport.abort()  # part of an answer is out, and must not look whole
    return json_response(Failure.of(error), error.status)


def caller(request: web.Request) -> Caller:
    return request[_CALLER]


def json_response(value: object, status: int = 200) -> web.Response:
    return web.Response(body=encode(value), status=status, content_type="application/json")


async def reserve(request: web.Request, size_bytes: int) -> None:
    """Wait until the request may use this much more memory, which it holds until it is answered."""
    await request[_RESERVATION].add(size_bytes)


async def send(
    request: web.Request,
    body: bytes | memoryview | list[bytes | memoryview],
    headers: Mapping[str, str],
    status: int = 200,
) -> web.StreamResponse:
    """Answer piece by piece, so that other requests get turns and the body is never copied."""
    response = web.StreamResponse(status=status, headers=headers)
    views = [memoryview(each) for each in (body if isinstance(body, list) else [body])]
    response.content_length = sum(map(len, views))
    await response.prepare(request)
    for view in views:
        for start in range(0, len(view), PIECE_BYTES):
            async with asyncio.timeout(STALLED_READER_S):
                await response.write(view[start : start + PIECE_BYTES])
            await asyncio.sleep(0)
    return response


async def read_body(
    request: web.Request, max_bytes: int | None = None, footprint: int = 2
) -> bytes:
    """The whole body, within ``max_bytes`` and the site's request limit.

    ``footprint`` is the memory that reading and handling it take, as a multiple of its size.
    """
    limit = request.app[_LIMITS].max_request_bytes
    limit = min(limit, max_bytes or limit)
    stated = request.content_length
    _check_size(stated or 0, limit)
    await reserve(request, footprint * (stated or 0))
    content, chunks, size = request.content, [], 0
    while not content.at_eof():
        if not (chunk := content.read_nowait()):
            async with asyncio.timeout(STALLED_BODY_S):
                chunk = await content.readany()
        chunks.append(chunk)
        size += len(chunk)
        _check_size(size, limit)
        if stated is None:
            await reserve(request, footprint * len(chunk))
    if size > PIECE_BYTES:
        return await asyncio.to_thread(b"".join, chunks)
    return b"".join(chunks)


@overload
async def read_json(request: web.Request, kind: type[T], max_bytes: int = ...) -> T: ...
@overload
async def read_json(request: web.Request, kind: Any, max_bytes: int = ...) -> Any: ...
async def read_json(request: web.Request, kind: Any, max_bytes: int = SMALL_JSON_BYTES) -> Any:
    """The body as a checked value. No body counts as ``{}``."""
    limit = min(max_bytes, request.app[_LIMITS].max_json_bytes)
    body = await read_body(request, limit, JSON_FOOTPRINT)
    # msgspec builds a whole list before it checks its length, and holds the interpreter lock.
    values = body.count(b",")
    if values > MAX_JSON_VALUES:
        values = _JSON_STRING.sub(b"", body, MAX_JSON_VALUES).count(b",")
    if values > MAX_JSON_VALUES:
        raise TooLarge(f"the request has over {MAX_JSON_VALUES} values; split it")
    await reserve(request, JSON_VALUE_BYTES * values)
    try:
        return msgspec.json.decode(body or b"{}", type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise BadInput(f"bad request body: {error!s:.500}") from error


def query(request: web.Request, kind: type[T]) -> T:
    """The query string as a struct."""
    value: T = _convert(dict(request.query), kind, "query")
    return value


def path_value(request: web.Request, field: str, kind: type[T]) -> T:
    """A ``{field}`` of the path, such as a number."""
    value: T = _convert(request.match_info[field], kind, field)
    return value


def path_name(request: web.Request, field: str) -> str:
    """A ``{field}`` of the path that must be a `Name`, and so is safe as a file name."""
    return str(_convert(request.match_info[field], Name, field))


def _convert(text: object, kind: Any, what: str) -> Any:
    try:
        return msgspec.convert(text, kind, strict=False)
    except (msgspec.ValidationError, UnicodeError) as error:
        raise BadInput(f"bad {what} {text!r}: {plain_words(error)}") from error


def _check_size(size: int, limit: int) -> None:
    if size > limit:
        raise TooLarge(f"the request has {size} bytes or more; the limit is {limit}")

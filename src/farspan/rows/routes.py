"""The HTTP endpoints under /v1/datasets."""

from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from datetime import date
from typing import Annotated

from aiohttp import web
from msgspec import Meta

from farspan.concurrency import together
from farspan.errors import BadInput, NotFound
from farspan.rows.api import (
    BUCKETS,
    ERASE_WITHIN_S,
    MAX_ERASE_WITHIN_S,
    MAX_ITEM_BYTES,
    MEANT_HEADER,
    PACKED_NAMES,
    BatchId,
    Expiry,
    Found,
    HistoryRequest,
    Items,
    KeyRange,
    Keys,
    LoadName,
    LoadRequest,
    Lookup,
    Meant,
    Names,
    QuarantineRequest,
    Width,
    WindowDays,
)
from farspan.rows.batch import MAX_BATCH_BYTES, Batch
from farspan.rows.reading.lacking import count_lacking
from farspan.rows.segments.segment import hash_keys
from farspan.rows.service import RowService
from farspan.rows.table.erasures import Bars, barred, marks_of
from farspan.rows.texts import MAX_TEXT_BYTES, Texts
from farspan.rows.timing import Timing
from farspan.rows.writing import awaiting, json_batch
from farspan.rows.writing.readmitting import Placing
from farspan.sitelog.host import Host
from farspan.specs import Spec
from farspan.transport.api import ANY_CLIENT, Role
from farspan.transport.http import (
    caller,
    json_response,
    path_name,
    path_value,
    query,
    read_body,
    read_json,
    reserve,
)

MAX_NAMES_JSON_BYTES = 8 * MAX_ITEM_BYTES  # an escape takes six bytes for one
MAX_LOAD_JSON_BYTES = 20 * BUCKETS
# The memory that a request takes, as a multiple of the size of its batch or names.
JSON_FOOTPRINT, NAMES_FOOTPRINT = 12, 6

_BatchNumber = Annotated[int, Meta(ge=0, lt=BUCKETS)]
Endpoint = Callable[[web.Request, str], Awaitable[object]]


class _PutQuery(Spec, frozen=True, kw_only=True):
    erase_within_s: Annotated[float, Meta(ge=0, le=MAX_ERASE_WITHIN_S)] = ERASE_WITHIN_S
    day: date | None = None
    full_from: BatchId | None = None
    waiting: bool = False
    as_of: date | None = None
    replay: bool = False


class _ReadmitQuery(Spec, frozen=True, kw_only=True):
    from_day: date
    purged: bool = False
    after: str = ""  # ids, with commas between them
    before: str = ""


class _DatasetsQuery(Spec, frozen=True, kw_only=True):
    complete: bool = False


class _ListQuery(Spec, frozen=True, kw_only=True):
    id: LoadName | None = None


class _BeginQuery(Spec, frozen=True, kw_only=True):
    trial: bool = False


class _LoadQuery(Spec, frozen=True, kw_only=True):
    ticket: Annotated[str, Meta(pattern=r"\A[0-9a-f]{1,32}\Z")]
    waiting: bool = False


class _LookupQuery(Spec, frozen=True, kw_only=True):
    pinned: bool = False  # items that came after the catalogue that is meant do not matter


class _LackingQuery(Spec, frozen=True, kw_only=True):
    count: bool = False


class _SealQuery(Spec, frozen=True, kw_only=True):
    if_whole: bool = False


class _DeclareQuery(Spec, frozen=True, kw_only=True):
    window_days: WindowDays | None = None


class _PageQuery(Spec, frozen=True, kw_only=True):
    first: Annotated[int, Meta(ge=0)] = 0


def serve_rows(host: Host, timing: Timing | None = None) -> RowService:
    """Start the service, with its endpoints."""
    rows = RowService(host, timing)
    _add_routes(rows)
    return rows


def _add_routes(rows: RowService) -> None:
    host, catalogues = rows.host, rows.catalogues

    async def generation(request: web.Request, dataset: str) -> int | None:
        """Of the dataset that the request means, if it says. Any other is a `Conflict`."""
        meant = _meant(request)
        return await rows.confirm(dataset, meant) if meant else None

    async def loadable(request: web.Request, dataset: str) -> int | None:
        """As `generation`, for a request that would be lost with a deleted dataset."""
        if rows.has_dataset(dataset):
            rows.check_wanted(rows.dataset(dataset))
        return await generation(request, dataset)

    @asynccontextmanager
    async def loading(request: web.Request, dataset: str) -> AsyncIterator[int | None]:
        """`loadable`, around a change. A node that lags learns of a closing from its own entry."""
        yield await loadable(request, dataset)
        rows.check_wanted(rows.dataset(dataset))

    @asynccontextmanager
    async def erasing(request: web.Request, dataset: str) -> AsyncIterator[int | None]:
        """A deletion may wait for long, or be withdrawn, so it holds up no erasure."""
        yield await generation(request, dataset)

    async def read_batch(request: web.Request) -> Batch:
        if request.content_type == "application/json":
            limit = min(MAX_BATCH_BYTES, host.config.limits.max_json_bytes)
            return await host.io(json_batch.decode, await read_body(request, limit, JSON_FOOTPRINT))
        body = await read_body(request, MAX_BATCH_BYTES)
        await reserve(request, Batch.footprint(body))
        return await host.io(Batch.decode, body)

    def route(
        verb: str, path: str, role: Role | tuple[Role, ...], saves: bool = False, syncs: bool = True
    ) -> Callable[[Endpoint], Endpoint]:
        """Serve an endpoint of one dataset. A GET sees every change acknowledged before it.

        With `saves`, its answer may tell the client that the site will keep a change of its rows.
        """

        def register(endpoint: Endpoint) -> Endpoint:
            async def handle(request: web.Request) -> web.Response:
                dataset = path_name(request, "dataset")
                if verb == "GET" and syncs and role == ANY_CLIENT:  # readers need no leader
                    await host.log.sync_table(rows.store.table.name)
                elif verb == "GET" and syncs:
                    await host.log.sync()
                await generation(request, dataset)
                answer = await endpoint(request, dataset)
                await generation(request, dataset)
                if saves:
                    await together([rows.check_not_replaced(), rows.witnessed(dataset, answer)])
                return answer if isinstance(answer, web.Response) else json_response(answer)

            host.api.route(verb, "/v1/datasets/{dataset}" + path, role, handle)
            return endpoint

        return register

    async def list_datasets(request: web.Request) -> web.Response:
        await host.log.sync()
        if query(request, _DatasetsQuery).complete:
            await rows.check_has_all_datasets()
        return json_response(rows.datasets())

    host.api.route("GET", "/v1/datasets", ANY_CLIENT, list_datasets)

    @route("GET", "", ANY_CLIENT)
    async def describe(request: web.Request, dataset: str) -> object:
        return rows.dataset(dataset)

    @route("PUT", "", "loader")
    async def set_width(request: web.Request, dataset: str) -> object:
        width, options = await read_json(request, Width), query(request, _DeclareQuery)
        return await catalogues.set_width(dataset, width.columns, options.window_days)

    @route("PUT", "/items", "loader")
    async def add_items(request: web.Request, dataset: str) -> object:
        items = await read_json(request, Items, MAX_NAMES_JSON_BYTES)
        return await catalogues.add_items(dataset, items, query(request, _DeclareQuery).window_days)

    @route("GET", "/items", ANY_CLIENT, syncs=False)
    async def list_items(request: web.Request, dataset: str) -> object:
        await reserve(request, NAMES_FOOTPRINT * MAX_ITEM_BYTES)
        first = query(request, _PageQuery).first
        # The catalogue that is meant only grows, so only its end needs the keepers.
        if not (_meant(request) and first < rows.dataset(dataset).columns):
            await host.log.sync_table(rows.store.table.name)
        texts = await catalogues.page(dataset, first)
        if request.headers.get("Accept") == PACKED_NAMES:
            return web.Response(body=await host.io(texts.encode), content_type=PACKED_NAMES)
        return Items(first=first, names=await host.compute(list, texts))

    @route("POST", "/lookup", ANY_CLIENT)
    async def look_up(request: web.Request, dataset: str) -> object:
        lookup = await read_json(request, Lookup, MAX_NAMES_JSON_BYTES)
        await reserve(request, 2 * MAX_TEXT_BYTES * len(lookup.columns))

        async def find() -> Found:
            columns = await catalogues.columns_of(dataset, lookup.names, lookup.verbatim)
            return Found(columns, await catalogues.names_of(dataset, lookup.columns))

        # The catalogue that is meant only grows, so a hit is right even on a node that lags.
        if meant := _meant(request):
            final = query(request, _LookupQuery).pinned and meant.catalogue_digest
            with suppress(NotFound):
                if None not in (found := await find()).columns or final:
                    return found
        await host.log.sync_table(rows.store.table.name)
        return await find()

    @route("POST", "/awaited", "loader")
    async def await_items(request: web.Request, dataset: str) -> object:
        wanted = await read_json(request, Names, MAX_NAMES_JSON_BYTES)
        return await awaiting.await_items(rows.store, catalogues, dataset, wanted)

    @route("POST", "/shareable", "loader")
    async def find_shareable(request: web.Request, dataset: str) -> object:
        wanted = await read_json(request, Names, MAX_NAMES_JSON_BYTES)
        return await awaiting.may_leave(rows.store, catalogues, dataset, wanted)

    @route("GET", "/awaited", "loader")
    async def list_awaited(request: web.Request, dataset: str) -> object:
        await reserve(request, NAMES_FOOTPRINT * MAX_ITEM_BYTES)
        return await catalogues.awaited_page(dataset, query(request, _PageQuery).first)

    @route("POST", "/erased", "loader")
    async def find_erased(request: web.Request, dataset: str) -> object:
        def positions() -> object:
            marks = marks_of(hash_keys(Texts.of(asked.keys)))
            return barred(marks, bars, asked.day, asked.replacing).nonzero()[0].tolist()

        asked = await read_json(request, Keys, MAX_NAMES_JSON_BYTES)
        await host.log.sync()
        bars = Bars.now(rows.store.state.ledger(dataset))
        return await host.io(positions) if bars else None

    @route("POST", "/lacking", "loader")
    async def find_lacking(request: web.Request, dataset: str) -> object:
        keys = await read_json(request, KeyRange, MAX_LOAD_JSON_BYTES)
        found = await count_lacking(rows.store, dataset, keys)
        return found if query(request, _LackingQuery).count else found.lacking > 0

    @route("GET", "/loads", "loader")
    async def list_loads(request: web.Request, dataset: str) -> object:
        return await rows.loads(dataset, query(request, _ListQuery).id)

    @route("POST", "/loads", "loader", saves=True)
    async def begin_load(request: web.Request, dataset: str) -> object:
        load, trial = (
            await read_json(request, LoadRequest, MAX_LOAD_JSON_BYTES),
            query(request, _BeginQuery).trial,
        )
        async with (erasing if load.op == "erase" else loading)(request, dataset) as meant:
            return await rows.begin(dataset, load, meant, trial)

    @route("PUT", "/loads/{load}/batches/{number}", "loader")
    async def stage_batch(request: web.Request, dataset: str) -> None:
        load_id, options = _load_id(request), query(request, _LoadQuery)
        number = int(path_value(request, "number", _BatchNumber))
        batch = await read_batch(request)
        await (generation if batch.op == "erase" else loadable)(request, dataset)
        await rows.stage(dataset, load_id, options.ticket, number, batch, options.waiting)

    @route("POST", "/loads/{load}/commit", "loader", saves=True)
    async def commit_load(request: web.Request, dataset: str) -> object:
        load_id, ticket = _load_id(request), query(request, _LoadQuery).ticket
        async with (erasing if rows.is_erasure(dataset, load_id) else loading)(request, dataset):
            return await rows.commit(dataset, load_id, ticket)

    @route("GET", "/first-day", "loader")
    async def first_day(request: web.Request, dataset: str) -> object:
        return await rows.first_day(dataset)

    @route("POST", "/histories", "loader", saves=True)
    async def begin_history(request: web.Request, dataset: str) -> object:
        history = await read_json(request, HistoryRequest, MAX_LOAD_JSON_BYTES)
        trial = query(request, _BeginQuery).trial
        async with loading(request, dataset) as meant:
            return await rows.begin_history(dataset, history, meant, trial)

    @route("POST", "/histories/{load}/commit", "loader", saves=True)
    async def commit_history(request: web.Request, dataset: str) -> object:
        history, ticket = _load_id(request), query(request, _LoadQuery).ticket
        async with loading(request, dataset):
            return await rows.commit_history(dataset, history, ticket)

    @route("PUT", "/readmissions/{id}", "loader", saves=True)
    async def readmit(request: web.Request, dataset: str) -> object:
        own_id = str(path_value(request, "id", BatchId))
        asked = query(request, _ReadmitQuery)
        placing = Placing(*(ids.replace(",", " ").split() for ids in (asked.after, asked.before)))
        if (keys := await read_batch(request)).entries:
            raise BadInput(f"a readmission has keys only, but this has {keys.entries} entries")
        async with loading(request, dataset) as meant:
            return await rows.readmit(
                dataset, own_id, keys, asked.from_day, meant, placing, asked.purged
            )

    @route("POST", "/expire", "admin")
    async def expire(request: web.Request, dataset: str) -> object:
        await rows.expire(dataset, (await read_json(request, Expiry)).through)
        return rows.holdings(dataset)

    @route("PUT", "/batches/{batch}", "loader", saves=True)
    async def put_batch(request: web.Request, dataset: str) -> object:
        batch_id, options = _batch_id(request), query(request, _PutQuery)
        batch = await read_batch(request)
        async with (erasing if batch.op == "erase" else loading)(request, dataset) as meant:
            return await rows.put(
                dataset,
                batch_id,
                batch,
                options.erase_within_s,
                options.day,
                options.full_from,
                options.waiting,
                generation=meant,
                as_of=options.as_of,
                replay=options.replay,
            )

    @route("GET", "/batches/{batch}", "loader")
    async def get_receipt(request: web.Request, dataset: str) -> object:
        return rows.receipt(dataset, _batch_id(request))

    @route("PUT", "/seals/{label}", "loader", saves=True)
    async def seal(request: web.Request, dataset: str) -> object:
        label, if_whole = path_name(request, "label"), query(request, _SealQuery).if_whole
        return await rows.seal(dataset, label, await loadable(request, dataset), if_whole)

    @route("GET", "/holdings", ("loader", "submitter"))
    async def holdings(request: web.Request, dataset: str) -> object:
        return rows.holdings(dataset)

    @route("GET", "/blocking", "admin")
    async def blocking_rows(request: web.Request, dataset: str) -> object:
        return await rows.blocking_rows(dataset)

    @route("GET", "/quarantines", "admin")
    async def quarantines(request: web.Request, dataset: str) -> object:
        return rows.quarantines(dataset)

    @route("POST", "/quarantines", "admin", saves=True)
    async def quarantine(request: web.Request, dataset: str) -> object:
        wanted = await read_json(request, QuarantineRequest)
        async with loading(request, dataset):
            return await rows.quarantine(dataset, wanted, caller(request).name)


def _meant(request: web.Request) -> Meant | None:
    header = request.headers.get(MEANT_HEADER)
    return None if header is None else Meant.from_header(header)


def _batch_id(request: web.Request) -> str:
    return str(path_value(request, "batch", BatchId))


def _load_id(request: web.Request) -> str:
    return str(path_value(request, "load", LoadName))

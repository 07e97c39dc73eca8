"""The admin's HTTP endpoints for the audit ledger and the tap."""

from collections.abc import Callable

from aiohttp import web

from farspan.border.api import TapSetting
from farspan.border.ledger import Ledger
from farspan.border.segments import Segments
from farspan.border.tap import Sha256, Tap
from farspan.sitelog.host import Host
from farspan.transport.api import Method
from farspan.transport.http import json_response, path_name, path_value, read_json

FLUSH = Method[None, None]("audit.flush", None, None)

Gaps = Callable[[], list[tuple[int, int]]]
"""From and until when the ledger lacks lines, since the site was wiped or restored."""


def add_audit_routes(host: Host, segments: Segments, ledger: Ledger, tap: Tap, gaps: Gaps) -> None:
    async def list_gaps(request: web.Request) -> web.Response:
        if host.log.leader is not None:
            await host.log.sync()
        return json_response(gaps())

    async def list_segments(request: web.Request) -> web.Response:
        if host.log.leader is not None:
            await host.rpc.call(host.log.leader, FLUSH, None)
        return json_response(list(await segments.longest()))

    async def read_segment(request: web.Request) -> web.Response:
        lines = await segments.read(path_name(request, "segment"))
        return web.Response(body=lines, content_type="application/jsonl")

    async def set_tap(request: web.Request) -> web.Response:
        setting = await read_json(request, TapSetting)
        await tap.turn(setting.on)
        return json_response(setting)

    async def read_payload(request: web.Request) -> web.Response:
        return web.Response(body=await tap.payload(path_value(request, "sha256", Sha256)))

    host.rpc.serve(FLUSH, lambda _: ledger.flush())
    host.api.route("GET", "/v1/audit/segments", "admin", list_segments)
    host.api.route("GET", "/v1/audit/segments/{segment}", "admin", read_segment)
    host.api.route("GET", "/v1/audit/gaps", "admin", list_gaps)
    host.api.route("PUT", "/v1/audit/tap", "admin", set_tap)
    host.api.route("GET", "/v1/audit/payloads/{sha256}", "admin", read_payload)

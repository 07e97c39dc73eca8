"""An attempt that its client gave up does not undo that client's later requests."""

import asyncio

import pytest

from farspan.client.connection import url
from farspan.client.links import Exchange, Request
from farspan.errors import BadInput, Unavailable
from farspan.node.credentials import Credentials
from farspan.transport.http import json_response, read_json
from tests.support.site import Cluster, eventually

LENGTH = {"Content-Length": "3"}


def build(host):
    async def write(request):
        await table.propose(await read_json(request, str))
        host.spawn(afterwards())
        return json_response(None)

    async def afterwards():
        await table.go_on.wait()
        await table.propose("by itself")

    table = host.log.table("notes", list[str], str, [], lambda notes, note, _: notes.append(note))
    table.go_on = asyncio.Event()
    host.api.route("POST", "/v1/notes", "admin", write)
    return table


def test_an_attempt_that_arrives_after_its_repeat_changes_nothing(tmp_path, monkeypatch):
    held_up, finish = [], Exchange.finish

    def hold_up_the_first(exchange, watched=False):
        if not held_up:
            held_up.append(exchange)
            raise Unavailable("timed out")
        return finish(exchange, watched)

    async def main():
        async with Cluster(tmp_path, build) as cluster:
            site = cluster.site
            with site.connect() as connection:
                monkeypatch.setattr(Exchange, "finish", hold_up_the_first)
                for note in ("delete", "create"):
                    await asyncio.to_thread(connection.request, "POST", url("notes"), json=note)
                await site.restart(await site.leader())
                with pytest.raises(Unavailable, match="given this attempt up"):
                    late = held_up[0]
                    again = Exchange(connection._links, late.address, late._request)
                    await asyncio.to_thread(finish, again)
            await site.hosts["n0"].log.sync()
            assert site.services["n0"].state == ["delete", "create"]

    asyncio.run(main())


def test_a_repeat_that_finds_nothing_to_do_bars_the_earlier_attempt_too(tmp_path):
    served = []

    def build_idle(host):
        async def serve(request):
            served.append(request.headers["Farspan-Attempt"])
            return json_response(None)

        Credentials(host)
        host.api.route("DELETE", "/v1/notes", "admin", serve)

    async def main():
        async with Cluster(tmp_path, build_idle) as cluster:
            with cluster.site.connect() as connection:

                def attempt(node, number):
                    request = Request("DELETE", url("notes"), [], {"Farspan-Attempt": number}, 30)
                    address = cluster.layout.address("a", node)
                    return asyncio.to_thread(Exchange(connection._links, address, request).finish)

                await attempt("n1", "request 1")
                with pytest.raises(Unavailable, match="given this attempt up"):
                    await attempt("n0", "request 0")

    asyncio.run(main())
    assert served == ["request 1"]


def test_work_that_outlives_an_attempt_is_not_refused_with_it(tmp_path):
    async def main():
        async with Cluster(tmp_path, build) as cluster:
            site = cluster.site
            with site.connect(retry_s=0) as connection:

                def attempt(header):
                    request = Request("POST", url("notes"), [b'"x"'], header | LENGTH, 30)
                    link = Exchange(connection._links, site.layout.address("a", "n0"), request)
                    return asyncio.to_thread(link.finish)

                for number in (0, 1):
                    await attempt({"Farspan-Attempt": f"request {number}"})
                with pytest.raises(BadInput, match="Farspan-Attempt"):
                    await attempt({"Farspan-Attempt": "request"})
            site.services["n0"].go_on.set()
            await eventually(lambda: site.services["n0"].state.count("by itself") == 2)

    asyncio.run(main())

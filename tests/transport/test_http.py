import asyncio
import http.client
import re
import socket
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest
from aiohttp import web

from farspan.client.connection import Connection, url
from farspan.config import Limits, split_address
from farspan.errors import BadInput, FarspanError, Forbidden, NotFound, TooLarge, Unavailable
from farspan.specs import Spec
from farspan.transport import memory
from farspan.transport.http import json_response, path_name, query, read_body, read_json, reserve
from farspan.transport.patience import Patience
from tests.support.keys import Layout
from tests.support.site import eventually, patient_clients
from tests.support.waiting import until
from tests.transport.servers import running

LIMITS = Limits(max_request_bytes=2**20, max_json_bytes=1000, max_buffered_bytes=100)


class Options(Spec, frozen=True):
    count: int = 0
    force: bool = False


class Routes:
    def __init__(self):
        self.unavailable = 0
        self.held = self.holds_left = 0
        self.release = asyncio.Event()

    def __call__(self, server):
        for name in ("body", "json", "flaky", "bug", "torn", "hold", "late"):
            server.api.route("POST", f"/v1/{name}", "reader", getattr(self, name))
        server.api.route("GET", "/v1/things/{thing}", "reader", self.thing)

    async def body(self, request):
        return web.Response(body=await read_body(request))

    async def json(self, request):
        return json_response(await read_json(request, Options))

    async def thing(self, request):
        return json_response([path_name(request, "thing"), query(request, Options)])

    async def flaky(self, request):
        self.unavailable -= 1
        if self.unavailable >= 0:
            raise Unavailable("no leader")
        return json_response("done")

    async def bug(self, request):
        raise KeyError("a row key")

    async def torn(self, request):
        response = web.StreamResponse()
        await response.prepare(request)
        await response.write(b"half")
        raise Unavailable("the disk failed")

    async def let_go(self):
        self.release.set()

    async def hold_again(self):
        self.release.clear()

    async def late(self, request):
        self.holds_left -= 1
        return await self.hold(request) if self.holds_left >= 0 else json_response(None)

    async def hold(self, request):
        await reserve(request, request.content_length)
        self.held += 1
        await self.release.wait()
        return json_response(None)


@pytest.fixture
def run(tmp_path):
    """Runs the blocking ``test(connection, routes, wait)``, where ``wait`` runs a coroutine."""

    async def main(test, limits):
        layout, routes, loop = Layout(tmp_path, limits=limits), Routes(), asyncio.get_running_loop()
        async with running(layout, routes) as routes.servers:
            with Connection(layout.profile("a", "reader"), retry_s=0) as connection:

                def wait(work):
                    return asyncio.run_coroutine_threadsafe(work, loop).result()

                await asyncio.to_thread(test, connection, routes, wait)

    return lambda test, limits=LIMITS: asyncio.run(main(test, limits))


def test_bodies_queries_and_names_are_checked(run):
    def test(connection, routes, wait):
        array = np.arange(6, dtype=np.int16).reshape(2, 3)
        reply = connection.request("POST", url("body"), body=[b"x", np.zeros((0, 2)), array])
        assert reply.body == b"x" + array.tobytes()
        assert connection.call("POST", url("json"), Options) == Options()
        options = {"count": 3, "force": True, "absent": None}
        answer = connection.call("GET", url("things", "a.b"), tuple[str, Options], query=options)
        assert answer == ("a.b", Options(3, True))
        for body in (b"{", b'{"cuont": 1}', b'{"count": "\xff"}', b"[" * 900):
            with pytest.raises(BadInput):
                connection.request("POST", url("json"), body=body)
        for name in ("../x", "a/b", "a\n", ".hidden", "a" * 65):
            with pytest.raises(BadInput, match="bad thing"):
                connection.request("GET", url("things", name))
        with pytest.raises(NotFound, match="no endpoint GET /v1/json"):
            connection.request("GET", url("json"))

    run(test)


def test_requests_past_a_limit_are_refused(run):
    def test(connection, routes, wait):
        assert len(connection.request("POST", url("body"), body=bytes(2**20)).body) == 2**20
        for size in (2**20 + 1, 2**25):
            with pytest.raises(TooLarge, match=f"{size} bytes or more; the limit is 1048576"):
                connection.request("POST", url("body"), body=bytes(size))
        with pytest.raises(TooLarge, match="the limit is 1000"):
            connection.request("POST", url("json"), body=b" " * 1001)
        host, port = split_address(connection.addresses[0])
        link = http.client.HTTPSConnection(host, port, context=connection._links.context)
        link.request("POST", url("body"), iter([bytes(2**19)] * 3))  # of no stated length
        assert link.getresponse().status == 413
        link.close()

    run(test)


def test_a_node_full_of_requests_sheds_bodies_but_not_reads(run, monkeypatch):
    monkeypatch.setattr(memory, "MAX_WAIT_S", 0.05)

    def test(connection, routes, wait):
        node = {"address": connection.addresses[0]}
        with ThreadPoolExecutor() as threads:
            held = threads.submit(connection.request, "POST", url("hold"), body=bytes(201), **node)
            wait(eventually(lambda: routes.held))
            try:
                with pytest.raises(Unavailable, match="busy: other requests fill the 100 bytes"):
                    connection.request("POST", url("body"), body=bytes(101), **node)
                connection.request("GET", url("things", "x"), **node)
                reply = connection.request("POST", url("body"), body=bytes(101))
                assert reply.address != node["address"]
            finally:
                wait(routes.let_go())
            held.result()
        connection.request("POST", url("body"), body=bytes(101), **node)

    run(test)


def test_connections_past_the_limit_are_closed(run):
    def test(connection, routes, wait):
        ask = {"verb": "GET", "path": url("things", "x"), "address": connection.addresses[0]}
        connection.request(**ask)
        with Connection(connection.profile, retry_s=0) as other:
            with pytest.raises(Unavailable, match="connections that `max_connections` allows"):
                other.request(**ask)
            connection.close()
            other.request(**ask, retry_s=30)

    run(test, Limits(max_connections=1))


def test_a_burst_is_served_up_to_the_limit_and_the_rest_are_told_why_not(run):
    async def stand_still(arrived):
        arrived.wait()

    def test(connection, routes, wait):
        address, arrived = connection.addresses[0], threading.Barrier(13)
        clients = [Connection(connection.profile, retry_s=0) for _ in range(12)]
        connect = socket.create_connection

        def connected(*args, **options):
            sock = connect(*args, **options)
            arrived.wait()
            return sock

        def ask(client):
            try:
                return bool(client.request("GET", url("things", "x"), address=address))
            except Unavailable as error:
                return "`max_connections`" in str(error) and "refused"

        with ThreadPoolExecutor(13) as pool, patch("socket.create_connection", connected):
            pool.submit(wait, stand_still(arrived))
            answers = Counter(pool.map(ask, clients))
        for client in clients:
            client.close()
        assert answers == {True: 8, "refused": 4}

    with patient_clients():
        run(test, Limits(max_connections=8))


def test_the_client_rides_out_dead_and_unavailable_nodes(run):
    def test(connection, routes, wait):
        for spread in range(3):
            connection.request("POST", url("flaky"), spread=spread)
        for server in routes.servers[:2]:
            wait(server.close())
        for spread in range(3):
            reply = connection.request("POST", url("flaky"), spread=spread)
            assert reply.address == connection.addresses[2]
        routes.unavailable = 4
        with pytest.raises(Unavailable, match=r"site a is unavailable .*no leader"):
            connection.request("POST", url("flaky"))
        assert connection.call("POST", url("flaky"), str, retry_s=60) == "done"

    run(test)


def test_a_cause_that_every_node_gives_is_not_blamed_on_the_site(run):
    def test(connection, routes, wait):
        routes.unavailable = 100
        with pytest.raises(Unavailable, match=r"^every node of site a answers: [^;]*no leader"):
            connection.request("POST", url("flaky"), retry_s=0)

    run(test)


def test_a_silent_node_is_tried_last_afterwards(run):
    def test(connection, routes, wait):
        silent = connection.addresses[0]
        with pytest.raises(Unavailable, match="timed out"):
            connection.request("POST", url("hold"), timeout_s=0.1, address=silent)
        replies = [connection.request("POST", url("json"), spread=turn) for turn in range(3)]
        assert {reply.address for reply in replies} == set(connection.addresses) - {silent}

    run(test)


def test_a_profile_that_cannot_work_says_why(run, tmp_path):
    def test(connection, routes, wait):
        ours, theirs = connection.profile.read_text(), Layout(tmp_path / "other").profile("a")
        key, other_key = (
            re.search("credentials = .*?authority", text, re.S)[0]
            for text in (ours, theirs.read_text())
        )
        for text, error, cause in [
            (ours.replace(key, other_key), Unavailable, "may not trust"),
            (re.sub("expires = ....", "expires = 2020", ours), Forbidden, "expired on 2020"),
            (ours.replace("PRIVATE KEY", "KEY"), BadInput, "damaged"),
        ]:
            theirs.write_text(text)
            with pytest.raises(error, match=cause):
                Connection(theirs, retry_s=0).request("POST", url("json"))

    run(test)


def test_failures_reveal_nothing_and_never_look_whole(run):
    def test(connection, routes, wait):
        with pytest.raises(
            FarspanError, match=r"^internal error \(KeyError\); see the node's log$"
        ):
            connection.request("POST", url("bug"))
        with pytest.raises(Unavailable):
            connection.request("POST", url("torn"))

    run(test)


def test_another_origins_page_is_refused(run):
    def test(connection, routes, wait):
        address = connection.addresses[0]
        ask = {"verb": "POST", "path": url("json"), "address": address}
        connection.request(**ask, headers={"Origin": f"https://{address}"})
        with pytest.raises(Forbidden, match="may not call"):
            connection.request(**ask, headers={"Origin": "https://elsewhere.invalid"})

    run(test)


def test_patience_follows_slow_answers_at_once_and_quick_ones_in_steps():
    patience = Patience()
    patience.note(3.0)
    patience.note(0.001)
    assert 3 < patience.wait_s() < patience.wait_s(2)
    for _ in range(30):
        patience.note(0.001)
    assert patience.wait_s() < 0.02


def test_a_site_that_was_slow_at_every_node_gets_no_second_request(run, monkeypatch):
    def test(connection, routes, wait):
        routes.holds_left, nodes = 100, len(connection.addresses)
        with ThreadPoolExecutor(1) as pool:
            first = pool.submit(connection.request, "POST", url("late"), hedge=True, timeout_s=600)
            until(lambda: routes.held == nodes)
            later = SimpleNamespace(monotonic=lambda: time.monotonic() + 3600)
            monkeypatch.setattr("farspan.client.connection.time", later)
            wait(routes.let_go())
            first.result()
            wait(routes.hold_again())
            second = pool.submit(connection.request, "POST", url("late"), hedge=True, timeout_s=600)
            until(lambda: routes.held > nodes)
            with pytest.raises(TimeoutError):
                second.result(0.3)
            wait(routes.let_go())
            second.result()
        assert routes.held == nodes + 1

    run(test)


def test_a_hedged_read_does_not_wait_for_a_late_node(run):
    def test(connection, routes, wait):
        connection.request("POST", url("late"), hedge=True)  # opens a connection
        for _ in range(2):
            routes.holds_left, before = 1, routes.held
            connection.request("POST", url("late"), hedge=True, timeout_s=600)
            assert routes.held == before + 1 and not routes.release.is_set()
        wait(routes.let_go())
        with pytest.raises(BadInput):
            connection.request("POST", url("json"), body=b"{", hedge=True)
        for server in routes.servers:
            wait(server.close())
        with pytest.raises(Unavailable, match="site a is unavailable"):
            connection.request("POST", url("late"), hedge=True)

    run(test)

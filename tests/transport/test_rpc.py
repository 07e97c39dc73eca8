import asyncio
import socket
import threading

import numpy as np
import pytest
import uvloop
from msgspec import Struct
from numpy.typing import NDArray

from farspan import failpoints
from farspan.config import split_address
from farspan.errors import BadInput, FarspanError, Refused, Unavailable
from farspan.transport import bulk
from farspan.transport.rpc import INLINE_BYTES, Method
from farspan.transport.sockets import BULK_GREETING
from tests.support.keys import Layout
from tests.support.site import eventually
from tests.transport.servers import running, start


class Load(Struct):
    arrays: list[NDArray[np.generic]]
    blob: bytes = b""
    extra: np.ndarray | None = None


ECHO = Method("echo", Load, Load)
FAIL = Method("fail", str, None)
HANG = Method("hang", Load, None)
LARGE = Load([np.arange(2**20, dtype=np.int32)])


class Service:
    def __init__(self):
        self.hanging = 0
        self.cancelled = 0

    def __call__(self, server):
        server.rpc.serve(ECHO, self.echo)
        server.rpc.serve(FAIL, self.fail)
        server.rpc.serve(HANG, self.hang)

    async def echo(self, load):
        return load

    async def fail(self, how):
        raise {"refuse": Refused("no"), "bug": KeyError("oops"), "disk": OSError(5, "EIO")}[how]

    async def hang(self, load):
        self.hanging += 1
        try:
            await asyncio.Event().wait()
        finally:
            self.cancelled += 1


@pytest.fixture(params=[asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
def run(request, tmp_path):
    """Runs ``test(servers, service, layout)`` on a site of three."""

    async def on_site(test):
        layout, service = Layout(tmp_path), Service()
        async with asyncio.timeout(120), running(layout, service) as servers:
            await test(servers, service, layout)
            await eventually(lambda: not any(server.rpc.bulk._held for server in servers))

    yield lambda test: request.param(on_site(test))
    failpoints.reset()


def test_values_of_every_size_and_layout_arrive_whole(run):
    random = np.random.default_rng(0)
    matrix = random.standard_normal((700, 300))
    small = [np.zeros((0, 3)), np.array(7), np.array([True]), matrix[:3, ::7], matrix[:2, :5].T]
    sizes = [INLINE_BYTES - 40, INLINE_BYTES, bulk.CHUNK_BYTES, 2 * bulk.CHUNK_BYTES + 1]
    loads = [
        Load(small),
        Load([*small, matrix.T], b"x", matrix.astype(np.float32)),
        Load(small, random.bytes(3 * 2**20)),
        *(Load([random.integers(0, 256, size, np.uint8)]) for size in sizes),
    ]

    async def test(servers, service, layout):
        answers = await asyncio.gather(*(servers[0].rpc.call("n1", ECHO, x, 60) for x in loads * 3))
        for sent, got in zip(loads * 3, answers, strict=True):
            assert got.blob == sent.blob
            np.testing.assert_array_equal(got.extra, sent.extra)
            for before, after in zip(sent.arrays, got.arrays, strict=True):
                np.testing.assert_array_equal(after, before, strict=True)
                assert after.flags.writeable and after.flags.aligned and after.flags.c_contiguous

    run(test)


def test_errors_are_alike_from_this_node_and_another(run):
    async def test(servers, service, layout):
        rpc = servers[0].rpc
        for node in ("n0", "n1"):
            with pytest.raises(Refused, match="no"):
                await rpc.call(node, FAIL, "refuse")
            with pytest.raises(FarspanError, match=f"fail failed on node {node}: KeyError"):
                await rpc.call(node, FAIL, "bug")
            with pytest.raises(Unavailable, match="EIO"):
                await rpc.call(node, FAIL, "disk")
            with pytest.raises(Unavailable, match="does not serve other"):
                await rpc.call(node, Method("other", Load, None), LARGE)
        with pytest.raises(BadInput, match="Expected `str`"):
            await rpc.call("n1", FAIL, 3)
        with pytest.raises(Unavailable, match="no connection to node n9"):
            await rpc.call("n9", ECHO, LARGE)

    run(test)


def test_giving_up_or_dying_cancels_the_handler(run):
    async def test(servers, service, layout):
        calls = [
            asyncio.create_task(server.rpc.call("n1", HANG, LARGE, None))
            for server in (servers[0], servers[2])
        ]
        await eventually(lambda: service.hanging == 2)
        calls[0].cancel()
        await eventually(lambda: service.cancelled == 1)
        await servers[2].close()
        await eventually(lambda: service.cancelled == 2)
        with pytest.raises(Unavailable, match="stopping"):
            await calls[1]
        with pytest.raises(Unavailable, match=r"did not answer hang within 0\.05 s"):
            await servers[0].rpc.call("n1", HANG, Load([]), 0.05)

    run(test)


@pytest.mark.parametrize("on_loop_bytes", [0, 2**30])
def test_calls_cancelled_at_any_moment_leave_nothing_behind(run, monkeypatch, on_loop_bytes):
    monkeypatch.setattr(bulk, "ON_LOOP_BYTES", on_loop_bytes)

    async def test(servers, service, layout):
        rpc = servers[0].rpc
        for timeout_s in np.geomspace(1e-4, 0.05, 40):
            calls = (rpc.call("n1", ECHO, LARGE, timeout_s) for _ in range(5))
            for answer in await asyncio.gather(*calls, return_exceptions=True):
                if not isinstance(answer, Unavailable):
                    np.testing.assert_array_equal(answer.arrays[0], LARGE.arrays[0])
        assert (await rpc.call("n1", ECHO, LARGE, 60)).arrays[0][-1] == 2**20 - 1

    run(test)


@pytest.mark.parametrize("on_loop_bytes", [0, 2**30])
def test_the_first_call_after_a_restart_succeeds(run, monkeypatch, on_loop_bytes):
    monkeypatch.setattr(bulk, "ON_LOOP_BYTES", on_loop_bytes)

    async def test(servers, service, layout):
        rpc = servers[0].rpc
        await asyncio.gather(*(rpc.call("n1", ECHO, LARGE, 60) for _ in range(8)))
        waiting = asyncio.create_task(rpc.call("n1", HANG, Load([]), None))
        await eventually(lambda: service.hanging)
        await servers[1].close()
        for call in (waiting, rpc.call("n1", ECHO, LARGE)):
            with pytest.raises(Unavailable, match="node n1 at"):
                await call
        servers[1] = await start(layout, "a", "n1", service)
        await rpc.call("n1", ECHO, LARGE, 60)

    run(test)


def test_a_call_lost_in_a_cut_ends(run):
    async def test(servers, service, layout):
        failpoints.arm(failpoints.Faults(levels={"rpc.cut.n1": 1}))
        with pytest.raises(Unavailable, match="cut"):
            await servers[0].rpc.call("n1", ECHO, LARGE, None)
        failpoints.reset()
        await servers[0].rpc.call("n1", ECHO, LARGE, 60)

    run(test)


def test_calls_to_a_node_that_fell_silent_fail_at_once_until_it_answers_again(run):
    async def test(servers, service, layout):
        rpc = servers[0].rpc
        failpoints.arm(failpoints.Faults(levels={"rpc.cut.n1": 1}))
        assert not await rpc.reaches("n1", 60) and rpc.has_lost("n1")
        for _ in range(1000):
            with pytest.raises(Unavailable, match=r"does not answer|cut"):
                await rpc.call("n1", ECHO, LARGE, None)
        failpoints.reset()
        while not await rpc.reaches("n1", 60):
            await asyncio.sleep(0.05)
        assert not rpc.has_lost("n1")

    run(test)


def test_a_stalled_transfer_delays_no_other_call(run, monkeypatch):
    stalled, released = threading.Event(), threading.Event()
    send = bulk._send

    def stall_once(*arguments):
        if not stalled.is_set():
            stalled.set()
            released.wait(60)
        send(*arguments)

    async def test(servers, service, layout):
        monkeypatch.setattr(bulk, "_send", stall_once)
        slow = asyncio.create_task(servers[0].rpc.call("n1", ECHO, LARGE, None))
        await eventually(stalled.is_set)
        for load in (Load([]), LARGE):
            await servers[0].rpc.call("n1", ECHO, load, 30)
        assert not slow.done()
        released.set()
        await slow

    run(test)


def test_a_lane_gives_ciphertext_once_and_only_for_a_ticket(run):
    secret = b"a row key " * 1000

    def show(address, ticket):
        with socket.create_connection(split_address(address), 30) as lane:
            lane.sendall(BULK_GREETING + ticket)
            lane.shutdown(socket.SHUT_WR)
            return lane.makefile("rb").read()

    async def test(servers, service, layout):
        parcel = servers[0].rpc.bulk.hold([memoryview(secret)])
        assert await asyncio.to_thread(show, parcel.address, bytes(16)) == b""
        sealed = await asyncio.to_thread(show, parcel.address, parcel.ticket)
        assert len(sealed) == len(secret) + bulk.TAG_BYTES
        assert b"row key" not in sealed
        assert await asyncio.to_thread(show, parcel.address, parcel.ticket) == b""

    run(test)


@pytest.mark.parametrize("damage", ["flip", "swap"])
@pytest.mark.parametrize("on_loop_bytes", [0, 2**30])
def test_changed_or_reordered_chunks_are_rejected(run, monkeypatch, damage, on_loop_bytes):
    monkeypatch.setattr(bulk, "ON_LOOP_BYTES", on_loop_bytes)
    sealed = bulk._sealed

    def tamper(key, parts):
        chunks = [bytearray(chunk) for chunk in sealed(key, parts)]
        if damage == "flip":
            chunks[1][5] ^= 1
        return chunks if damage == "flip" else reversed(chunks)

    async def test(servers, service, layout):
        monkeypatch.setattr(bulk, "_sealed", tamper)
        with pytest.raises(Unavailable, match="InvalidTag"):
            await servers[0].rpc.call("n1", HANG, LARGE, 60)
        assert service.hanging == 0

    run(test)

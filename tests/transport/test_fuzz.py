"""Seeded damage to frames and values: each parses, or is `BadInput`, in bounded memory."""

import asyncio
import contextlib
import random
import tracemalloc

import msgspec
import numpy as np
import pytest

from farspan.config import split_address
from farspan.errors import BadInput, TooLarge
from farspan.transport.bulk import Bulk, Parcel
from farspan.transport.frames import MAX_FRAME_BYTES, Frame, FrameReader, Kind, encode_frame
from farspan.transport.rpc import Method
from farspan.transport.sockets import BULK_GREETING, RPC_GREETING, dial
from farspan.transport.wire import from_parts, to_parts
from tests.support.keys import Layout
from tests.transport.servers import running


class Sample(msgspec.Struct):
    name: str
    arrays: list[np.ndarray]
    table: dict[str, float]


SAMPLE = Sample("é", [np.arange(6.0).reshape(2, 3), np.zeros(0, np.int32)], {"x": 1.5})
ECHO = Method("echo", Sample, Sample)
REQUEST = encode_frame(Frame(Kind.REQUEST, 1, "echo", to_parts(SAMPLE)))
ANSWER = encode_frame(Frame(Kind.ANSWER, 2, parcel=Parcel("h:1", bytes(16), bytes(16), [2**20])))
HUGE_HEADERS = [bytes([code]) + b"\x7f\xff\xff\xff" for code in (0xC6, 0xC9, 0xDB, 0xDD, 0xDF)]


def damaged(data: bytes, rng: random.Random) -> bytes:
    data = bytearray(data)
    for _ in range(rng.randint(1, 3)):
        at = rng.randrange(len(data) + 1)
        patch = rng.choice([rng.randbytes(1), rng.randbytes(4), b"", rng.choice(HUGE_HEADERS)])
        data[at : at + rng.choice([len(patch), len(patch), 0, 3])] = patch
    return bytes(data)


@pytest.mark.parametrize("seed", range(3))
def test_damaged_frames(seed):
    rng = random.Random(seed)
    parsed = rejected = 0
    tracemalloc.start()
    try:
        for _ in range(10_000):
            stream, reader = damaged(REQUEST + ANSWER, rng), FrameReader()
            cut = rng.randrange(len(stream))
            try:
                for frame in [*reader.feed(stream[:cut]), *reader.feed(stream[cut:])]:
                    if frame.parcel is None:
                        sample = from_parts(frame.parts, Sample)
                        assert all(isinstance(array, np.ndarray) for array in sample.arrays)
                        parsed += 1
            except BadInput:
                rejected += 1
        assert tracemalloc.get_traced_memory()[1] < 2**24
    finally:
        tracemalloc.stop()
    assert parsed > 500 and rejected > 5000


@pytest.mark.parametrize(
    "header",
    [(1, "|O", [1]), (1, "<f8", [2]), (1, "<f8", [-1]), (2, "<f8", [1]), (0, "<f8", [1]), ()],
)
def test_an_array_header_must_match_its_bytes(header):
    body = msgspec.msgpack.encode(msgspec.msgpack.Ext(1, msgspec.msgpack.encode(header)))
    with pytest.raises(BadInput):
        from_parts([memoryview(body), memoryview(bytes(8))], np.ndarray)


def test_sizes_are_refused_before_memory_is_taken():
    with pytest.raises(BadInput, match=f"the limit is {MAX_FRAME_BYTES}"):
        list(FrameReader().feed(b"\xff" * 4))
    with pytest.raises(BadInput):
        from_parts([memoryview(b"\x91" * 100_000)], object)
    with pytest.raises(TooLarge):
        asyncio.run(Bulk("h:1").collect(Parcel("h:1", bytes(16), bytes(16), [2**40])))


def test_a_node_outlives_noise_on_its_port(tmp_path):
    rng = random.Random(0)

    async def echo(sample):
        return sample

    async def send(writer, data):
        with contextlib.suppress(OSError):
            writer.write(data)
            await writer.drain()
        await asyncio.sleep(0.002)
        writer.transport.abort()

    async def main():
        layout = Layout(tmp_path)
        address = layout.address("a", "n1")
        async with running(layout, lambda server: server.rpc.serve(ECHO, echo)) as servers:
            for start in [
                b"",
                b"\x16",
                b"GET / HTTP/1.1",
                b"FSPNrpc9",
                RPC_GREETING,
                BULK_GREETING,
            ]:
                for size in (0, 3, 50, 70_000):
                    _, writer = await asyncio.open_connection(*split_address(address))
                    await send(writer, start + rng.randbytes(size))
            for _ in range(60):
                _, writer = await asyncio.open_connection(
                    sock=await dial(address, RPC_GREETING),
                    ssl=servers[0].identity.client_context("a"),
                    server_hostname="",
                )
                await send(writer, damaged(REQUEST * 2, rng))
            assert (await servers[0].rpc.call("n1", ECHO, SAMPLE)).name == "é"

    asyncio.run(main())

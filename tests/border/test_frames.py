"""Seeded fuzzing of all that parses another site's bytes, or a torn file."""

import asyncio
import contextlib
import random
import tracemalloc

import pytest
import uvloop

from farspan.border import frames
from farspan.border.frames import (
    BODY_BYTES,
    BULK,
    HEADER,
    PROTOCOL,
    Answer,
    Assembler,
    Call,
    Data,
    Dropped,
    Forget,
    Ping,
    Pong,
    Reply,
    Request,
    Run,
    Want,
    split,
    wire_bytes,
)
from farspan.border.handshake import upgrade_request
from farspan.border.messages import CROSSING_KINDS, MAX_NUMBER
from farspan.border.store import _hashed, _read_message, packed, read_index, write_pack
from farspan.config import split_address
from farspan.errors import BadInput
from tests.border.world import ECHO, collect, names, payload, publish, world

REQUESTS = [
    Want(7, "j", [Run(8, 1, [0, 1, 300]), Run(0, 0, [5])]),
    Forget("j"),
    Call(3, ECHO.name, "j", 5.0),
    Call(4, ECHO.name, None, None),
    Ping(),
    Dropped([1, 2]),
]
REPLIES = [Data(9, 0), Answer(3, False), Pong(10**15)]


def encoded(packet, body=b""):
    return b"".join(frame.encode(0, more=False) for frame in split(packet, body))


def parse(stream, assembler):
    packets, at = [], 0
    while at + HEADER.size <= len(stream):
        flags, _, head_bytes, size = HEADER.unpack_from(stream, at)
        at += HEADER.size + size
        if at <= len(stream) and (
            whole := assembler.add(flags, head_bytes, stream[at - size : at])
        ):
            packets.append((whole[0], b"".join(whole[1])))
    return packets


def mutated(rng, data):
    data = bytearray(data)
    for _ in range(rng.randint(1, 4)):
        at = rng.randrange(len(data) + 1)
        special = rng.choice([b"\xdd\xff\xff\xff\xff", b"\xc6\x7f\xff\xff\xff", b"\xff", b"\xc0"])
        data[at : at + rng.choice([0, 1, 1, 1, 5])] = rng.choice([rng.randbytes(1), special, b""])
    return bytes(data)


@pytest.mark.parametrize("size", [0, 1, 16_373, 16_374, *range(65_523, 65_530), 131_054, 400_000])
def test_packets_round_trip_at_the_price_quoted(size):
    body = random.Random(size).randbytes(size)
    writes = [frame.encode(0, more=True) for frame in split(Data(9, 0), body)]
    records = sum(-(-len(write) // frames.TLS_RECORD_BYTES) for write in writes)
    assert wire_bytes(Data(9, 0), size) == sum(map(len, writes)) + 22 * records
    urgent = encoded(Pong(1))
    packets = parse(urgent.join([*writes, b""]), Assembler(Reply))
    assert [p for p in packets if p != (Pong(1), b"")] == [(Data(9, 0), body)]


def test_the_largest_want_fits_in_one_frame():
    runs = [Run(0, MAX_NUMBER, [MAX_NUMBER])] * frames.MAX_NAMES_PER_WANT
    assert len(list(split(Want(2**62, "j" * 64, runs)))) == 1


@pytest.mark.parametrize(
    "packet",
    [
        Want(0, "j", [Run(len(CROSSING_KINDS), 0, [0])]),
        Forget("../j"),
        Want(-1, "j", []),
        Data(1, 0),
    ],
)
def test_a_packet_outside_the_list_is_refused(packet):
    with pytest.raises(BadInput, match="malformed packet"):
        parse(encoded(packet), Assembler(Request))


def test_an_endless_packet_is_refused_at_the_limit():
    assembler = Assembler(Reply, max_bytes=10 * BODY_BYTES)
    parse(encoded(Data(1, 0), bytes(2 * BODY_BYTES))[: HEADER.size + BODY_BYTES], assembler)
    with pytest.raises(BadInput, match="more than the limit"):
        for _ in range(10):
            assembler.add(BULK, 0, bytes(BODY_BYTES))


@pytest.mark.parametrize(("heads", "packets"), [(Request, REQUESTS), (Reply, REPLIES)])
def test_damaged_frames_give_a_clear_error_in_bounded_memory(heads, packets):
    rng, refused = random.Random(0), 0
    tracemalloc.start()
    try:
        for _ in range(8000):
            stream = b"".join(encoded(p, b"body") for p in rng.choices(packets, k=2))
            try:
                parse(mutated(rng, stream), Assembler(heads))
            except BadInput:
                refused += 1
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert refused > 2000 and peak_bytes < 4 * 2**20


def test_a_damaged_pack_gives_the_right_bytes_or_none(tmp_path):
    rng, which = random.Random(0), names("a", 3)
    pack = packed("j", [(name, _hashed(payload(name, 40))) for name in which])
    write_pack(tmp_path, pack.listing, [pack.payloads])
    (path,) = tmp_path.iterdir()
    whole, found = path.read_bytes(), 0
    for _ in range(1000):
        path.write_bytes(mutated(rng, whole)[: rng.choice([None, rng.randrange(len(whole))])])
        with contextlib.suppress(BadInput):
            for name, place in read_index(tmp_path).items():
                message = _read_message(place)
                assert message is None or message.payload == payload(name, 40)
                found += message is not None
    assert found
    path.write_bytes(whole[:7] + b"\x09" + whole[8:])
    with pytest.raises(BadInput, match="version 9"):
        read_index(tmp_path)


def test_a_gateway_outlives_a_peer_that_sends_rubbish(tmp_path, caplog):
    async def connect(w, protocol=PROTOCOL):
        address = w.cluster.layout.address("a", await w.cluster["a"].leader())
        context = w.cluster["b"].hosts["n0"].rpc.identity.client_context("a")
        reader, writer = await asyncio.open_connection(
            *split_address(address), ssl=context, server_hostname=""
        )
        writer.write(upgrade_request("a", 1, 0).replace(PROTOCOL.encode(), protocol.encode()))
        return reader, writer, await reader.readuntil(b"\r\n\r\n")

    async def scenario():
        rng = random.Random(0)
        async with world(tmp_path) as w:
            reader, writer, status = await connect(w, "farspan-border/1")
            assert b" 400 " in status and b"speaks farspan-border/9" in await reader.read(999)
            writer.close()
            for _ in range(60):
                reader, writer, status = await connect(w)
                assert b" 101 " in status
                sent = [next(split(p, b"\xc4\x01x")) for p in rng.sample(REQUESTS, 4)]
                stream = b"".join(frame.encode(n, False) for n, frame in enumerate(sent))
                writer.write(mutated(rng, stream) + b"\xff" * 140_000)
                with contextlib.suppress(OSError):
                    await reader.read()  # until the gateway hangs up
                writer.transport.abort()
            a, b = await w.exchange("a"), await w.exchange("b")
            which = names("a", 2)
            await asyncio.gather(publish(a, which, 99, "b"), collect(b, which, 99))

    uvloop.run(scenario())
    assert "dropping the connection from site b" in caplog.text
    assert not [record for record in caplog.records if record.exc_info]

"""Moves the large parts of a call beside its TLS connection.

Python's TLS takes the interpreter lock for every 16 kB record. So a large message stays with its
sender as a *parcel*, and only its sizes, a one-time ticket and a one-time AES-GCM key cross the
mutual TLS connection. The receiver shows the ticket on a plain TCP *lane*, and gets the bytes
sealed with that key, in chunks whose nonce is their position.

A large parcel moves on threads. A small one moves on the event loop, since waking the threads would
cost more than its bytes. The first ticket on a lane settles which kind it serves.
"""

import asyncio
import os
import socket
import struct
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from errno import ETIMEDOUT
from typing import Annotated, TypeVar

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from msgspec import Meta, Struct

from farspan.config import MAX_NODES, Address
from farspan.errors import TooLarge, Unavailable
from farspan.transport.sockets import BULK_GREETING, Watched, dial, read_exactly

CHUNK_BYTES = 2**21
ON_LOOP_BYTES = 2**21
TAG_BYTES = 16
SECRET_BYTES = 16
MAX_PARCEL_BYTES = 2**32
LANES_PER_NODE = 4
STALL_S = 30

Secret = Annotated[bytes, Meta(min_length=SECRET_BYTES, max_length=SECRET_BYTES)]
T = TypeVar("T")


class Parcel(Struct, array_like=True, frozen=True):
    """Where to collect a large message, and how to open it."""

    address: Address
    ticket: Secret
    key: Secret
    sizes: list[Annotated[int, Meta(ge=0)]]


class Bulk:
    """The parcels that this node holds, and its lanes to other nodes."""

    def __init__(self, address: str) -> None:
        self._address = address
        self._held: dict[bytes, tuple[bytes, Sequence[memoryview]]] = {}
        self._idle: defaultdict[tuple[str, bool], list[socket.socket]] = defaultdict(list)
        self._turns: defaultdict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(LANES_PER_NODE)
        )
        # A thread for every possible lane, made on demand, so a stalled node blocks no other.
        self._threads = ThreadPoolExecutor(4 * MAX_NODES * LANES_PER_NODE, "bulk")
        self._closed = False

    def hold(self, parts: Sequence[memoryview]) -> Parcel:
        """Keep the parts until they are collected once, or dropped."""
        sizes = [part.nbytes for part in parts]
        _check_size(sizes)
        secrets = os.urandom(2 * SECRET_BYTES)
        ticket, key = secrets[:SECRET_BYTES], secrets[SECRET_BYTES:]
        self._held[ticket] = (key, parts)
        return Parcel(self._address, ticket, key, sizes)

    def drop(self, parcel: Parcel) -> None:
        self._held.pop(parcel.ticket, None)

    async def collect(self, parcel: Parcel) -> list[memoryview]:
        """Fetch and authenticate another node's parcel."""
        _check_size(parcel.sizes)
        on_loop = sum(parcel.sizes) <= ON_LOOP_BYTES
        idle = self._idle[parcel.address, on_loop]
        async with self._turns[parcel.address]:
            try:
                while idle:
                    try:
                        return await self._collect_on(idle.pop(), parcel)
                    except OSError as error:  # its node may have restarted since, or been cut off
                        if not isinstance(error, ConnectionError) and error.errno != ETIMEDOUT:
                            raise
                lane = await dial(parcel.address, BULK_GREETING)
                lane = Watched(lane) if on_loop else _blocking(lane, STALL_S)
                return await self._collect_on(lane, parcel)
            except (OSError, InvalidTag) as error:
                raise Unavailable(f"a transfer from {parcel.address} failed: {error!r}") from error

    async def serve(self, sock: socket.socket, first_ticket_s: float) -> None:
        """Hand out parcels on an accepted lane, until it closes or shows an unknown ticket."""
        async with asyncio.timeout(first_ticket_s):
            ticket = await read_exactly(sock, SECRET_BYTES)
        if ticket not in self._held:
            return
        if sum(part.nbytes for part in self._held[ticket][1]) <= ON_LOOP_BYTES:
            with Watched(sock) as watched:
                while ticket in self._held:
                    await _send_on_loop(watched, *self._held.pop(ticket))
                    await _fill(watched, shown := memoryview(bytearray(SECRET_BYTES)))
                    ticket = bytes(shown)
        else:
            lane = _blocking(socket.socket(fileno=sock.detach()), 0)
            await self._on_thread(lane, lambda: self._hand_out(lane, ticket))
            lane.close()

    def close(self) -> None:
        self._closed = True
        for lanes in self._idle.values():
            while lanes:
                lanes.pop().close()
        self._threads.shutdown(wait=False)

    def _hand_out(self, lane: socket.socket, ticket: bytes) -> None:
        while ticket:
            try:
                _send(lane, *self._held.pop(ticket))
            except KeyError:
                return
            ticket = lane.recv(SECRET_BYTES, socket.MSG_WAITALL)

    async def _collect_on(self, lane: socket.socket, parcel: Parcel) -> list[memoryview]:
        parts = [_empty(size) for size in parcel.sizes]
        if isinstance(lane, Watched):
            await _receive_on_loop(lane, parcel, parts)
        else:
            await self._on_thread(lane, lambda: _receive(lane, parcel, parts))
        if self._closed:
            lane.close()
        else:
            self._idle[parcel.address, isinstance(lane, Watched)].append(lane)
        return parts

    async def _on_thread(self, lane: socket.socket, transfer: Callable[[], T]) -> T:
        """Run a blocking transfer. If it fails or is cancelled, the lane is closed."""
        if self._closed:
            lane.close()
            raise ConnectionAbortedError("this node is stopping")
        running = self._threads.submit(transfer)
        try:
            return await asyncio.wrap_future(running)
        except BaseException:
            with suppress(OSError):
                lane.shutdown(socket.SHUT_RDWR)
            running.add_done_callback(lambda _: lane.close())
            raise


def _blocking(lane: socket.socket, receive_timeout_s: int) -> socket.socket:
    """Use the kernel's timeouts, since Python's would cost a poll and a short read per call."""
    lane.setblocking(True)
    lane.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, struct.pack("ll", STALL_S, 0))
    lane.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", receive_timeout_s, 0))
    return lane


def _check_size(sizes: list[int]) -> None:
    if sum(sizes) > MAX_PARCEL_BYTES:
        raise TooLarge(f"a message has {sum(sizes)} bytes; the limit is {MAX_PARCEL_BYTES}")


def _chunks(parts: Sequence[memoryview]) -> Iterator[tuple[bytes, memoryview]]:
    """Each chunk of the parts, after its nonce."""
    for index, part in enumerate(parts):
        for start in range(0, part.nbytes, CHUNK_BYTES):
            yield struct.pack("<IQ", index, start), part[start : start + CHUNK_BYTES]


def _empty(size: int) -> memoryview:
    return np.empty(size, np.uint8).data  # neither zeroed nor touched, and on huge pages


def _scratch(sizes: list[int]) -> memoryview:
    return _empty(min(CHUNK_BYTES, max(sizes, default=0)) + TAG_BYTES)


def _sealed(key: bytes, parts: Sequence[memoryview]) -> Iterator[memoryview]:
    """Each chunk as it is sent, in a buffer that the next one reuses."""
    cipher = AESGCM(key)
    scratch = _scratch([part.nbytes for part in parts])
    for nonce, chunk in _chunks(parts):
        sealed = scratch[: chunk.nbytes + TAG_BYTES]
        cipher.encrypt_into(nonce, chunk, None, sealed)
        yield sealed


def _to_open(parcel: Parcel, parts: Sequence[memoryview]) -> Iterator[memoryview]:
    """A buffer for each sealed chunk. Once the caller has filled it, it is opened into `parts`."""
    cipher = AESGCM(parcel.key)
    scratch = _scratch(parcel.sizes)
    for nonce, chunk in _chunks(parts):
        sealed = scratch[: chunk.nbytes + TAG_BYTES]
        yield sealed
        cipher.decrypt_into(nonce, sealed, None, chunk)


def _after(missing: memoryview, received_bytes: int) -> memoryview:
    if not received_bytes:
        raise ConnectionResetError("the sender closed the lane")
    return missing[received_bytes:]


def _send(lane: socket.socket, key: bytes, parts: Sequence[memoryview]) -> None:
    for sealed in _sealed(key, parts):
        lane.sendall(sealed)


def _receive(lane: socket.socket, parcel: Parcel, parts: Sequence[memoryview]) -> None:
    lane.sendall(parcel.ticket)
    for missing in _to_open(parcel, parts):
        while missing:
            missing = _after(missing, lane.recv_into(missing, 0, socket.MSG_WAITALL))


async def _send_on_loop(lane: Watched, key: bytes, parts: Sequence[memoryview]) -> None:
    for sealed in _sealed(key, parts):
        with suppress(BlockingIOError):  # usually all of it fits, and needs no timer
            sealed = sealed[lane.send(sealed) :]
        if sealed:
            async with asyncio.timeout(STALL_S):
                await asyncio.get_running_loop().sock_sendall(lane, sealed)


async def _fill(lane: Watched, missing: memoryview) -> None:
    while missing:
        await lane.readable()
        with suppress(BlockingIOError):
            missing = _after(missing, lane.recv_into(missing))


async def _receive_on_loop(lane: Watched, parcel: Parcel, parts: Sequence[memoryview]) -> None:
    """If it fails or is cancelled, the lane is closed."""
    try:
        lane.sendall(parcel.ticket)  # an empty buffer takes it at once
        for missing in _to_open(parcel, parts):
            async with asyncio.timeout(STALL_S):
                await _fill(lane, missing)
    except BaseException:
        lane.close()
        raise

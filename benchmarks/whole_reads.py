"""Measures the CPU time that many readers of a whole version cost, while a node dies.

    python benchmarks/whole_reads.py [--readers 300] [--columns 100000] [--k 200] [--nodes 3]

All readers start together, each with its own connections. The site's leader is killed once they
have a third of the blocks. Every reader's result is compared with the other site's copy.
The floor is TLS alone: one buffer, sent again and again, with no file, no check and no HTTP.
"""

import argparse
import multiprocessing
import socket
import ssl
import sys
import tempfile
import time
import zlib
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from readers import MODEL, commit, cpu_s, load

from farspan import Client
from farspan.sim.federation import Federation

FLOOR_BYTES, FLOOR_PIECE_BYTES = 2**30, 2**18
SPAWN = multiprocessing.get_context("spawn")


def share_counter(counter):
    global blocks_read
    blocks_read = counter


def read_version(profile):
    """The version's size, and a checksum of each block's first and last items.

    The client has checked every byte, so this need only show that they are the right blocks.
    """
    size, checksum = 0, 0
    with Client(profile) as client:
        for _, block in client.model(MODEL, cache_bytes=0).blocks():
            size += block.components.nbytes + block.mean.nbytes
            checksum = zlib.crc32(block.components[[0, -1]].tobytes(), checksum)
            with blocks_read.get_lock():
                blocks_read.value += 1
    return size, checksum


def run_readers(profile, count):
    before_s = time.process_time()
    with ThreadPoolExecutor(count) as pool:
        results = list(pool.map(read_version, [profile] * count))
    return results, time.process_time() - before_s


def shake_hands(sock, context, **options):
    """TLS over buffers, so that one system call moves many records."""
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = context.wrap_bio(incoming, outgoing, **options)
    while not tls.version():
        with suppress(ssl.SSLWantReadError):
            tls.do_handshake()
        sock.sendall(outgoing.read())
        if not tls.version():
            incoming.write(sock.recv(FLOOR_PIECE_BYTES))
    return tls, incoming, outgoing


def receive_floor(address):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with socket.create_connection(address) as sock:
        tls, incoming, _ = shake_hands(sock, context)
        buffer, before_s = memoryview(bytearray(FLOOR_PIECE_BYTES)), time.process_time()
        while count := sock.recv_into(buffer):
            incoming.write(buffer[:count])
            with suppress(ssl.SSLWantReadError):
                while tls.read(len(buffer), buffer):
                    pass
        return time.process_time() - before_s


def floor(key_file, pool):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(key_file)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        receiving = pool.submit(receive_floor, listener.getsockname())
        with listener.accept()[0] as sock:
            tls, _, outgoing = shake_hands(sock, context, server_side=True)
            piece, before_s = bytes(FLOOR_PIECE_BYTES), time.thread_time()
            for _ in range(FLOOR_BYTES // FLOOR_PIECE_BYTES):
                tls.write(piece)
                sock.sendall(outgoing.read())
            sender_s = time.thread_time() - before_s
    report("TLS alone", FLOOR_BYTES, sender_s, receiving.result())


def report(what, size, nodes_s, readers_s):
    nodes, readers = 1e9 * nodes_s / size, 1e9 * readers_s / size
    print(f"{what}: {nodes:.2f} CPU ms a MB at nodes, and {readers:.2f} at readers", flush=True)


def measure(federation, pool, options):
    site, other = federation.sites
    home, _ = load(federation, options.columns, options.k)
    blocks = len(home.versions.open(MODEL, commit(home, 0)).manifest.digests)
    expected = read_version(federation.profile(other, "reader"))
    layout = federation.layout
    floor(layout.config.for_node(layout.folder, site, "n0").key_file, pool)

    pids = {node: federation.state(site, node).pid for node in federation.nodes(site)}
    nodes_s, start_s = -sum(map(cpu_s, pids.values())), time.monotonic()
    count, profile = min(options.processes, options.readers), federation.profile(site, "reader")
    shares = [len(range(first, options.readers, count)) for first in range(count)]
    work = [pool.submit(run_readers, profile, share) for share in shares]
    while blocks_read.value < blocks * options.readers / 3 and not work[0].done():
        time.sleep(0.02)
    nodes_s += cpu_s(pids.pop(leader := federation.leader(site)))
    federation.kill(site, leader)
    results, readers_s = zip(*(each.result() for each in work), strict=True)
    nodes_s += sum(map(cpu_s, pids.values()))

    wrong = sum(result != expected for each in results for result in each)
    size, seconds = expected[0], time.monotonic() - start_s
    what = f"{options.readers} readers of {size / 1e6:.0f} MB in {seconds:.0f} s, {wrong} wrong"
    report(what, size * options.readers, nodes_s, sum(readers_s))
    return not wrong


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--readers", type=int, default=300)
    parser.add_argument("--columns", type=int, default=100_000)
    parser.add_argument("--k", type=int, default=200)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--processes", type=int, default=4, help="that the readers share")
    options = parser.parse_args()
    share_counter(SPAWN.Value("i"))
    with (
        tempfile.TemporaryDirectory() as folder,
        Federation(Path(folder), 2, options.nodes, wan=None, policy="open", threads=1) as sites,
        ProcessPoolExecutor(options.processes, SPAWN, share_counter, (blocks_read,)) as pool,
    ):
        sys.exit(0 if measure(sites, pool, options) else 1)


if __name__ == "__main__":
    main()

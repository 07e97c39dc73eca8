"""Throughput of arrays between a site's node processes, and the delay of small calls meanwhile.

Every node sends to every other at once, as in a round. Each array's ends are checked on arrival.
"""

import farspan.node.pinning  # noqa: F401

# isort: split
import argparse
import asyncio
import multiprocessing
import socket
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from farspan.config import FederationConfig, NodeEntry, SiteEntry
from farspan.node.tuning import tune_process
from farspan.transport.authority import Authority
from farspan.transport.rpc import Method
from farspan.transport.server import Server

TAKE = Method("take", np.ndarray, int)
PING = Method("ping", int, int)


async def take(array):
    return int(array[0]) + int(array[-1])


async def ping(number):
    return number


async def run_node(config, listener, options, barrier):
    server = Server(config)
    server.rpc.serve(TAKE, take)
    server.rpc.serve(PING, ping)
    await server.start(listener)
    others = [node for node in config.nodes if node != config.node]
    array = np.arange(int(options.mib * 2**18), dtype=np.int32)
    await asyncio.to_thread(barrier.wait)
    started, cpu_started = time.perf_counter(), time.process_time()
    delays = []

    async def send(node):
        sent = 0
        while time.perf_counter() < started + options.seconds:
            assert await server.rpc.call(node, TAKE, array, timeout_s=60) == len(array) - 1
            sent += array.nbytes
        return sent

    async def probe():
        while (before := time.perf_counter()) < started + options.seconds:
            await server.rpc.call(others[0], PING, 1)
            delays.append(time.perf_counter() - before)
            await asyncio.sleep(0.005)

    _, *sent = await asyncio.gather(probe(), *map(send, others * options.streams))
    seconds, cpu_s = time.perf_counter() - started, time.process_time() - cpu_started
    await asyncio.to_thread(barrier.wait)
    median_ms, slow_ms = 1000 * np.quantile(delays, [0.5, 0.99])
    sys.stdout.write(
        f"{config.node}: {sum(sent) / seconds / 1e9:.2f} GB/s each way, "
        f"{cpu_s / sum(sent) * 1e9:.2f} CPU s/GB, "
        f"small call {median_ms:.2f} ms (p99 {slow_ms:.1f})\n"
    )
    await server.close()


def node_process(*arguments):
    tune_process()
    uvloop.run(run_node(*arguments))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--mib", type=float, default=16, help="size of each array")
    parser.add_argument("--streams", type=int, default=2, help="calls open to each other node")
    parser.add_argument("--seconds", type=float, default=3)
    options = parser.parse_args()
    listeners = {f"n{i}": socket.create_server(("127.0.0.1", 0)) for i in range(options.nodes)}
    nodes = {n: NodeEntry(address=f"127.0.0.1:{s.getsockname()[1]}") for n, s in listeners.items()}
    federation = FederationConfig(sites={"a": SiteEntry(nodes=nodes)})
    context = multiprocessing.get_context("fork")
    barrier = context.Barrier(options.nodes, timeout=options.seconds + 60)
    with tempfile.TemporaryDirectory() as folder:
        Authority(federation, Path(folder), "a").set_up()
        processes = [
            context.Process(
                target=node_process,
                args=(federation.for_node(Path(folder), "a", node), listener, options, barrier),
            )
            for node, listener in listeners.items()
        ]
        for process in processes:
            process.start()
        for process in processes:
            process.join()
    sys.exit(any(process.exitcode for process in processes))


if __name__ == "__main__":
    main()

"""Staging and holding a version on a site's node processes, and reading it back as a warm job does.

Each node stages an equal share of the blocks. Every block that is read back is checked.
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
from contextlib import asynccontextmanager
from pathlib import Path

import numpy as np
import uvloop

from farspan.concurrency import together_within
from farspan.config import FederationConfig, NodeEntry, SiteEntry
from farspan.node.tuning import tune_process
from farspan.parameters import Parameters
from farspan.sitelog.host import Host
from farspan.specs import ModelSpec, Quality, Solution, SolverSettings
from farspan.transport.authority import Authority
from farspan.transport.server import Server
from farspan.versions.api import Manifest
from farspan.versions.service import VersionService

WIDTH = 8192


def manifest_of(blocks, k):
    quality = Quality(
        **dict.fromkeys(Quality.__struct_fields__, 0) | {"residuals": [], "history": []}
    )
    sizes = {"rows": 2, "entries": 2, "columns": WIDTH * len(blocks), "k": k, "rounds": 1}
    rest = {"explained_variance": [], "total_variance": 1, "quality": quality, "arithmetic": ""}
    return Manifest(
        model=ModelSpec(name="m", dataset="d", k=k),
        version=1,
        job="j",
        settings=SolverSettings(),
        solution=Solution(strip_width=WIDTH, **sizes, **rest),
        digests=[block.digest for block in blocks],
    )


async def run_node(config, listener, options, barrier, staged):
    server = Server(config)
    host = Host(config, server.rpc, server.api)
    versions = VersionService(host)
    versions.track_jobs(lambda: {"j": None})
    await server.start(listener)
    await host.start()
    await host.log.until(lambda: len(host.log.live()) == options.nodes)
    count = options.blocks * options.nodes
    mine = range(list(config.nodes).index(config.node), count, options.nodes)
    components = np.random.default_rng(0).random((WIDTH, options.k), np.float32)
    share_gb, slots = len(mine) * components.nbytes / 1e9, asyncio.Semaphore(2 * config.threads)

    @asynccontextmanager
    async def timed(phase):
        await asyncio.to_thread(barrier.wait)
        wall_s, cpu_s = time.perf_counter(), time.process_time()
        yield
        await asyncio.to_thread(barrier.wait)
        wall_s, cpu_s = time.perf_counter() - wall_s, time.process_time() - cpu_s
        if not mine.start:
            print(f"{phase}: {wall_s / share_gb:.2f} s and {cpu_s / share_gb:.2f} CPU s a node-GB")

    async def stage(index):
        return await versions.stage("j", index, Parameters(components, np.full(WIDTH, index, "f4")))

    async def read(index):
        block = await versions.items("m", 1, index * WIDTH, (index + 1) * WIDTH)
        assert block.mean[0] == index and np.array_equal(block.components[::99], components[::99])

    async with timed("stage"):
        staged.put(await together_within(slots, stage, mine))
    async with timed("hold"):
        if not mine.start:
            blocks = [b for _ in config.nodes for b in await asyncio.to_thread(staged.get)]
            blocks.sort(key=lambda block: block.index)
            await versions.hold(manifest_of(blocks, options.k), blocks)
    async with timed("read"):
        await together_within(slots, read, mine)
    await server.close()
    await host.stop()


def node_process(*arguments):
    tune_process()
    uvloop.run(run_node(*arguments))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--blocks", type=int, default=61, help="that each node stages")
    parser.add_argument("--k", type=int, default=200)
    options = parser.parse_args()
    listeners = {f"n{i}": socket.create_server(("127.0.0.1", 0)) for i in range(options.nodes)}
    nodes = {n: NodeEntry(address=f"127.0.0.1:{s.getsockname()[1]}") for n, s in listeners.items()}
    federation = FederationConfig(sites={"a": SiteEntry(nodes=nodes, threads=options.threads)})
    context = multiprocessing.get_context("fork")
    shared = (options, context.Barrier(options.nodes, timeout=600), context.Queue())
    with tempfile.TemporaryDirectory() as folder:
        Authority(federation, Path(folder), "a").set_up()
        processes = [
            context.Process(
                target=node_process,
                args=(federation.for_node(Path(folder), "a", node), listener, *shared),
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

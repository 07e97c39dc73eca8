"""Ingest, shard building and a full compaction at one site of real node processes.

Run it from the repository's root as `python -m benchmarks.rows`. Every pass over the shards is
checked against the sum of what was loaded.
"""

import farspan.node.pinning  # noqa: F401

# isort: split
import argparse
import asyncio
import multiprocessing
import resource
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import uvloop

from farspan.client.connection import Connection, url
from farspan.client.rows import RowsClient
from farspan.node.tuning import tune_process
from farspan.rows.batch import Batch
from farspan.rows.service import RowService
from farspan.rows.timing import Timing
from farspan.rows.warm import compile_all
from farspan.sitelog.host import Host
from farspan.transport.http import json_response
from farspan.transport.server import Server
from tests.support.keys import Layout

COLUMNS = 2**20
ROW_ENTRIES = 100


async def serve(layout: Layout, node: str, options: argparse.Namespace) -> None:
    config = layout.config("a", node)
    server = Server(config)
    host = Host(config, server.rpc, server.api)
    rows = RowService(host, Timing(history_s=0 if options.nights > 1 else 3600))

    async def build_share(request):
        job, count = request.match_info["job"], options.shards
        cut = await rows.cut("d", None, job)
        room = asyncio.Semaphore(config.threads)

        async def total(index: int) -> float:
            async with room:
                shard = await rows.shard(cut, index, count)
                return float(await host.compute(shard.values.sum, None, np.float64))

        share = range(layout.nodes.index(node), count, len(layout.nodes))
        totals = await asyncio.gather(*map(total, share))
        return json_response([sum(totals), resource.getrusage(resource.RUSAGE_SELF).ru_maxrss])

    async def release(request):
        return json_response(await rows.release(request.match_info["job"]))

    host.api.route("POST", "/v1/shards/{job}", "admin", build_share)
    host.api.route("DELETE", "/v1/shards/{job}", "admin", release)
    await server.start(layout.listener("a", node))
    await host.start()
    await asyncio.Event().wait()


def run_node(*arguments) -> None:
    tune_process()
    uvloop.run(serve(*arguments))


def measure(connection: Connection, options: argparse.Namespace) -> None:
    client, rng = RowsClient(connection), np.random.default_rng(0)
    client.create_dataset("d", COLUMNS)
    lengths = np.ceil(rng.pareto(2, options.batch_entries // ROW_ENTRIES) * ROW_ENTRIES)
    indptr = np.concatenate([[0], np.cumsum(lengths, dtype=np.int64)])
    row_of = np.repeat(np.arange(len(lengths)), np.diff(indptr))
    cells = np.unique(row_of * COLUMNS + (COLUMNS * rng.random(len(row_of)) ** 4).astype(int))
    indptr = np.searchsorted(cells, np.arange(len(lengths) + 1) * COLUMNS)
    if options.unsorted:
        cells = cells[np.lexsort([rng.random(len(cells)), cells // COLUMNS])]
    indices, values = (cells % COLUMNS).astype(np.int32), np.ones(len(cells), np.float32)
    batches = round(options.entries / len(cells))
    entries = batches * len(cells)

    def put(night: int, number: int) -> None:
        keys = np.arange(len(lengths)) + number * len(lengths)
        client.put("d", f"{night}-{number}", Batch(keys, indptr, indices, values))

    def build_shards(job: str) -> None:
        def build(address: str) -> list[float]:
            return connection.call("POST", url("shards", job), address=address, timeout_s=600)

        started_s = time.monotonic()
        totals, peaks_kib = zip(*pool.map(build, connection.addresses), strict=True)
        seconds = time.monotonic() - started_s
        connection.call("DELETE", url("shards", job))
        assert sum(totals) == entries, (sum(totals), entries)
        held = client.holdings("d")
        print(
            f"{options.shards} shards from {held.segments} files, {held.stored_bytes / 1e6:.0f} MB:"
            f" {seconds:.2f} s; largest node so far {max(peaks_kib) / 1024:.0f} MiB"
        )

    with ThreadPoolExecutor(options.nodes) as pool, ThreadPoolExecutor(options.loaders) as loaders:
        started_s = time.monotonic()
        list(loaders.map(put, [0] * batches, range(batches)))
        rate = entries / (time.monotonic() - started_s)
        print(f"ingest of {entries:,} entries in {batches} batches: {rate / 1e6:.1f}M a second")
        for repeat in range(3):
            build_shards(f"first{repeat}")
        for night in range(1, options.nights):  # each replaces a tenth of the rows
            changed = rng.choice(batches, max(1, batches // 10), replace=False)
            list(loaders.map(put, [night] * len(changed), changed))
            if (night + 1) % 25 == 0:
                print(f"night {night + 1}: ", end="")
                build_shards(f"night{night}")
        started_s = time.monotonic()
        client.erase("d", ["nobody"], within_s=0)
        while not client.holdings("d").erasures[0].done:
            time.sleep(0.1)
        print(f"erasure, which rewrites everything: {time.monotonic() - started_s:.1f} s")
        build_shards("last")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--entries", type=float, default=30e6)
    parser.add_argument("--batch-entries", type=int, default=2**21)
    parser.add_argument("--unsorted", action="store_true", help="shuffle each row's entries")
    parser.add_argument("--nights", type=int, default=1)
    parser.add_argument("--shards", type=int, default=8)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--loaders", type=int, default=4)
    options = parser.parse_args()
    compile_all()
    with tempfile.TemporaryDirectory() as folder:
        layout = Layout(
            Path(folder), ["a"], options.nodes, threads=options.threads, memory_bytes=2**31
        )
        fork = multiprocessing.get_context("fork")
        nodes = [fork.Process(target=run_node, args=(layout, n, options)) for n in layout.nodes]
        try:
            for node in nodes:
                node.start()
            measure(Connection(layout.profile("a", "admin")), options)
        finally:
            for node in filter(lambda node: node.pid, nodes):
                node.kill()
                node.join()


if __name__ == "__main__":
    main()

"""A load of very many batches at one site of real nodes, which crashes before the load ends.

Run it from the repository's root as `python -m benchmarks.staged_load`. Each batch has one row,
so it measures only what a batch costs the site log and its checkpoints.
"""

import argparse
import sqlite3
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np

from farspan.client.rows import RowsClient
from farspan.rows.api import BUCKETS, LoadRequest
from farspan.rows.batch import Batch
from farspan.rows.segments.segment import buckets_of, hash_keys
from farspan.rows.state import State
from farspan.rows.texts import Texts
from farspan.sim.federation import Federation
from farspan.sitelog.messages import Checkpoint
from farspan.sitelog.store import CHECKSUM_BYTES, log_path

SITE = "a"
STEPS = 10


def keys_and_bounds(count: int) -> tuple[list[str], list[int]]:
    """A key for each batch, and where the batches begin."""
    keys = [f"user {number}" for number in range(8 * BUCKETS)]
    buckets, firsts = np.unique(buckets_of(hash_keys(Texts.of(keys))), return_index=True)
    chosen = np.linspace(0, len(buckets) - 1, count).astype(int)
    return [keys[at] for at in firsts[chosen]], [*buckets[chosen].tolist(), BUCKETS]


def describe_checkpoint(data_dir: Path) -> str:
    """Of a node that is down. A node encodes each on its event loop."""
    with closing(sqlite3.connect(log_path(data_dir))) as db:
        row = db.execute("SELECT value FROM facts WHERE name = 'checkpoint'").fetchone()
    if not row:
        return "no checkpoint yet"
    dumped = msgspec.msgpack.decode(row[0][CHECKSUM_BYTES:], type=Checkpoint).tables["rows"]
    state = msgspec.msgpack.decode(dumped, type=State)
    started_s = time.process_time()
    msgspec.msgpack.encode(state)
    encode_s = time.process_time() - started_s
    return f"checkpoint of {len(state.files):,} files: {len(dumped) / 1e6:.1f} MB, {encode_s:.2f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--batches", type=int, default=250_000)
    parser.add_argument("--senders", type=int, default=12)
    parser.add_argument("--folder", help="for the nodes' data; it needs 8 KiB a batch")
    options = parser.parse_args()
    keys, bounds = keys_and_bounds(options.batches)
    request = LoadRequest(op="add", content="0" * 16, bounds=bounds, columns=1, id="night")
    with (
        tempfile.TemporaryDirectory(dir=options.folder) as folder,
        Federation(Path(folder), [SITE], wan=None, threads=1) as federation,
        ThreadPoolExecutor(options.senders) as pool,
    ):
        client = RowsClient(federation.connect(SITE))
        client.create_dataset("d", columns=1)

        def send(number: int) -> float:
            started_s = time.monotonic()
            client.stage_batch("d", load, number, Batch([keys[number]], [0, 1], [0], [1], "add"))
            return time.monotonic() - started_s

        def timed(what, work):
            started_s, result = time.monotonic(), work()
            print(f"{what}: {time.monotonic() - started_s:.2f} s", flush=True)
            return result

        load = timed("begin", lambda: client.begin_load("d", request))
        kept_back = options.batches // 100
        for step in np.array_split(load.missing[:-kept_back], STEPS):
            started_s, waits_s = time.monotonic(), list(pool.map(send, step.tolist()))
            rate = len(step) / (time.monotonic() - started_s)
            print(
                f"up to {step[-1] + 1:,}: {rate:.0f} a second, longest {max(waits_s):.2f} s",
                flush=True,
            )

        federation.kill(SITE)
        print(describe_checkpoint(federation.data_dir(SITE, federation.nodes(SITE)[0])))
        timed("restart", lambda: (federation.start(SITE), federation.wait_ready()))
        load = timed("begin again", lambda: client.begin_load("d", request))
        assert len(load.missing) == kept_back
        list(pool.map(send, load.missing))
        assert timed("commit", lambda: client.commit_load("d", load)).rows == options.batches
        assert timed("erase", lambda: client.erase("d", keys[:: len(keys) // 10][:10])).found == 10


if __name__ == "__main__":
    main()

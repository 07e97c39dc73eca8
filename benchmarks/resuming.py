"""Interrupts a load of very many tiny batches, restarts its site, erases a user, and resumes.

python -m benchmarks.resuming --users 8e5
"""

import argparse
import tempfile
import time
from contextlib import suppress
from itertools import count

import numpy as np
import pyarrow as pa

from farspan import Client
from farspan.client import loading
from farspan.client.rows import RowsClient
from farspan.inputs import staging
from farspan.inputs.ids import as_texts, key_hashes
from farspan.sim.federation import Federation


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--users", type=float, default=8e5, help="these make 250,000 batches")
    users = np.arange(int(parser.parse_args().users))
    lines = pa.table({"user": users, "item": users % 9})
    staging.BATCH_BYTES, loading.SENDERS = 1, 24
    started_s, tenths, staged = time.monotonic(), count(1), count()
    next_tenth, stage_batch = next(tenths), RowsClient.stage_batch

    def say(text: str) -> None:
        print(f"{time.monotonic() - started_s:6.1f} s: {text}", flush=True)

    def counted(*arguments: object) -> None:
        next(staged)
        stage_batch(*arguments)

    def progress(stage: str, share: float) -> None:
        nonlocal next_tenth
        if stage == "saving" and share >= next_tenth / 10:
            say(f"{share:.0%} staged")
            if (next_tenth := next(tenths)) == 10:
                raise InterruptedError

    RowsClient.stage_batch = counted
    with (
        tempfile.TemporaryDirectory() as folder,
        Federation(folder, ["a"], wan=None, threads=1, memory_bytes=2**32) as federation,
    ):
        client = Client(federation.connect("a"))
        client.rows.create_dataset("d", 9)
        with suppress(InterruptedError):
            client.ingest("d", lines, op="add", load_id="all", on_progress=progress)
        federation.restart("a"), federation.wait_ready(timeout_s=600), say("restarted")
        first = int(key_hashes(as_texts(pa.array(users))).argmin())
        client.rows.erase("d", [first]), say("erased a user of the first batch")
        loaded = client.ingest("d", lines, op="add", load_id="all", on_progress=progress)
        assert (loaded.rows, loaded.erased_rows) == (len(users) - 1, 1), loaded
        twice = next(staged) - loaded.batches
        say(f"committed {loaded.batches:,} batches, of which {twice} were sent twice")


if __name__ == "__main__":
    main()

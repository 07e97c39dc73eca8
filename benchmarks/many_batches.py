"""A site's upkeep with as many batches as its share of the full target, but one row in each.

Run it from the repository's root as `python -m benchmarks.many_batches [--nodes 64]`. It loads a
window of days, runs a job, loses a node, and has an erasure rewrite all files. Each line has a
step's seconds, and the longest that the leader took to answer meanwhile.
"""

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.staged_load import keys_and_bounds
from farspan import Client
from farspan.client.operator import OperatorClient
from farspan.jobs.api import JobRequest
from farspan.rows.api import LoadRequest
from farspan.rows.batch import Batch
from farspan.sim.federation import Federation
from farspan.specs import ModelSpec, SolverSettings

COLUMNS = 200
LOOK_S = 0.1
POLL_S = 10.0


def watched(operator, what, work):
    leader = next(member for member in operator.members() if member.leader)
    started_s, longest_s, leaders = time.monotonic(), 0.0, {leader.node}
    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(work)
        while not running.done():
            asked_s = time.monotonic()
            leaders.add(operator.health(leader.address).leader)
            longest_s = max(longest_s, time.monotonic() - asked_s)
            time.sleep(LOOK_S)
    running.result()
    lost = ", and it lost the lead" * (len(leaders) > 1)
    print(f"{what}: {time.monotonic() - started_s:.0f} s, {longest_s:.2f} s{lost}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--batches", type=int, default=560_000)
    parser.add_argument("--days", type=int, default=90)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--senders", type=int, default=48)
    parser.add_argument("--folder", help="for the nodes' data; it needs 9 KiB a batch")
    options = parser.parse_args()
    keys, bounds = keys_and_bounds(options.batches // options.days)
    nodes = {"a": options.nodes, "b": 3}
    with (
        tempfile.TemporaryDirectory(dir=options.folder) as folder,
        Federation(
            Path(folder), [*nodes], nodes, None, threads=1, memory_bytes=2**31
        ) as federation,
    ):
        client, operator = (kind(federation.connect("a")) for kind in (Client, OperatorClient))
        client.rows.create_dataset("d", columns=COLUMNS, window_days=options.days)
        client.jobs.create_model(ModelSpec(name="m", dataset="d", k=2))
        client.jobs.wait_declared("m")
        senders = [Client(federation.profile("a")) for _ in range(options.senders)]

        def load_day(age):
            day = datetime.now(UTC).date() - timedelta(age)
            request = LoadRequest(op="replace", content="0" * 16, bounds=bounds, columns=0, day=day)
            load = client.rows.begin_load("d", request)

            def send(sender, numbers):
                for number in numbers.tolist():
                    batch = Batch([keys[number]], [0, 1], [number * (age + 1) % COLUMNS], [1])
                    sender.rows.stage_batch("d", load, number, batch)

            with ThreadPoolExecutor(len(senders)) as pool:
                list(pool.map(send, senders, np.array_split(load.missing, len(senders))))
            assert client.rows.commit_load("d", load).committed

        def job(rows):
            request = JobRequest(model="m", settings=SolverSettings(max_privacy_cost=1, rounds=1))
            version = client.jobs.wait(client.jobs.submit(request).job).version
            assert client.versions.open("m", version).manifest.solution.rows == rows

        def wait_until(holds):
            while True:
                time.sleep(POLL_S)
                if holds(client.rows.holdings("d")):
                    return

        def lose_a_node():
            federation.kill("a", max(e.node for e in operator.members() if not e.leader))
            wait_until(lambda held: not held.short_of_copies)

        def erase():
            client.rows.erase("d", keys[:1], within_s=0)
            wait_until(lambda held: all(erasure.rewritten for erasure in held.erasures))

        for ages in np.array_split(range(options.days)[::-1], 3):
            watched(operator, f"{len(ages)} days", partial(list, map(load_day, ages.tolist())))
        watched(operator, "a job", partial(job, len(keys)))
        watched(operator, "repair", lose_a_node)
        watched(operator, "an erasure's rewrite", erase)
        watched(operator, "a job", partial(job, len(keys) - 1))


if __name__ == "__main__":
    main()

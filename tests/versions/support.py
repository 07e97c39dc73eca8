"""Made-up versions, published without running a job."""

import asyncio
import threading
import time
from contextlib import ExitStack, contextmanager

import numpy as np

from farspan.parameters import Parameters
from farspan.specs import ModelSpec, Quality, Solution, SolverSettings, Weighting
from farspan.versions.api import Manifest
from tests.support.site import Cluster


@contextmanager
def running_site(folder, services):
    """A site on a thread of its own, and a function that runs a coroutine there."""
    loop = asyncio.new_event_loop()
    thread = threading.Thread(target=loop.run_forever)
    cluster = Cluster(folder, services)

    def run(work):
        return asyncio.run_coroutine_threadsafe(work, loop).result()

    with ExitStack() as stack:
        thread.start()
        stack.callback(thread.join)
        stack.callback(loop.call_soon_threadsafe, loop.stop)
        run(cluster.__aenter__())
        stack.callback(lambda: run(cluster.__aexit__()))
        yield cluster.site, run


def random_block(number, columns=1000, k=5):
    rng = np.random.default_rng(number)
    return Parameters(rng.random((columns, k), np.float32), rng.random(columns, np.float32))


def manifest_for(number, whole, digests, width, weighting=None, dataset=None, **solution_fields):
    columns, k = whole.components.shape
    quality = Quality(
        missed_estimate=4e-4,
        residuals=[0.01] * k,
        history=[0.4, 0.48, 0.499, 0.5],
        shield_entries=12,
        shield_cost=3e-3,
    )
    fields = {"rows": 500, "explained_variance": [1.0] * k, "total_variance": 2.0 * k}
    solution = Solution(
        entries=9000,
        columns=columns,
        k=k,
        rounds=3,
        strip_width=width,
        quality=quality,
        arithmetic="test",
        **fields | solution_fields,
    )
    return Manifest(
        model=ModelSpec(name="m", dataset="d", k=k, weighting=weighting or Weighting()),
        version=number,
        job=f"job-{number}",
        settings=SolverSettings(),
        solution=solution,
        digests=digests,
        dataset_id=dataset.id if dataset else "",
        catalogue_digest=dataset and dataset.catalogue_digest,
        cutoff_us=time.time_ns() // 1000,
    )


async def stage(services, number, whole, width=128, **fields):
    """Stage the blocks from each service in turn, and return (manifest, blocks)."""
    for service in services:
        service.track_jobs(lambda: {f"job-{number}": None})
    parts = [whole.take(slice(start, start + width)) for start in range(0, len(whole.mean), width)]
    blocks = await asyncio.gather(
        *(services[i % len(services)].stage(f"job-{number}", i, p) for i, p in enumerate(parts))
    )
    return manifest_for(number, whole, [b.digest for b in blocks], width, **fields), blocks


async def publish(services, number, whole=None, **fields):
    services = list(services)
    manifest, blocks = await stage(services, number, whole or random_block(number), **fields)
    await services[0].hold(manifest, blocks)
    await services[0].publish("m", number)
    return manifest

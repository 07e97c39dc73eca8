import asyncio
from types import SimpleNamespace

from farspan.runtime.calls import Clock
from farspan.runtime.site import NodeSite
from farspan.runtime.trace import Trace
from farspan.sitelog import host as hosting
from tests.support.site import Cluster


def test_a_job_s_clock_has_what_a_store_computes_for_it_and_nothing_else(tmp_path, monkeypatch):
    monkeypatch.setattr(hosting, "_timed", lambda _, seconds: (None, seconds, seconds))

    async def story():
        async def fold():
            await asyncio.gather(host.compute(None, 2), host.compute(None, 4), load)

        async with Cluster(tmp_path) as cluster:
            host = cluster.site.hosts["n0"]
            site = SimpleNamespace(_host=host, trace=Trace(), clock=Clock())
            load = asyncio.create_task(host.compute(None, 100))
            await NodeSite.in_store(site, "rows", fold())
            await host.compute(None, 100)
            assert site.clock.compute_s == 6 / host.config.threads

    asyncio.run(story())

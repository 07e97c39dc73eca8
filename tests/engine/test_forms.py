"""A malformed message from another site ends the job with a refusal that names it."""

import asyncio

import pytest

from farspan.client.connection import Connection
from farspan.codec.exact import pack, unpack
from farspan.errors import Refused
from farspan.node.node import Node
from farspan.runtime.site import NodeSite
from tests.engine.harness import Run, split, tastes
from tests.support import keys
from tests.support.site import eventually


class Sites:
    """Stands in for a federation, with its nodes in this process so that one can be made faulty."""

    def __init__(self, layout):
        self.layout, self.sites = layout, ["a", "b"]

    def connect(self, site):
        return Connection(self.layout.profile(site))


def test_a_job_ends_with_a_refusal_that_names_the_author(tmp_path, monkeypatch):
    store = NodeSite.store

    async def store_a_short_tally(site, address, payload):
        if address == ("moments", 0, 0, "b"):
            *rest, sums = unpack(payload, 2**20)
            payload = pack(*rest, sums[:-1])
        await store(site, address, payload)

    def fit(sites):
        with pytest.raises(Refused, match=r"b's moments message .* is malformed: it has i\d \["):
            Run(sites, split(tastes(600, 9000), (0.5, 0.5)), 3).fit()

    async def main():
        layout = keys.Layout(tmp_path, ["a", "b"])
        places = [(site, name) for site in "ab" for name in layout.nodes]
        nodes = [Node(layout.config(*place)) for place in places]
        try:
            for node, place in zip(nodes, places, strict=True):
                await node.start(layout.listener(*place))
            await eventually(lambda: all(node.host.log.caught_up for node in nodes))
            await asyncio.to_thread(fit, Sites(layout))
        finally:
            await asyncio.gather(*(node.stop() for node in nodes))

    monkeypatch.setattr(NodeSite, "store", store_a_short_tally)
    asyncio.run(main())

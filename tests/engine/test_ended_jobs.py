"""A node frees an ended job's matrices without waiting for Python's next full collection."""

import asyncio
import gc
import weakref

from farspan.algorithm.coordinator import Coordinator
from farspan.node.node import Node
from tests.engine.harness import Run, tastes
from tests.engine.test_forms import Sites
from tests.support import keys
from tests.support.site import eventually


def test_a_node_with_a_tight_budget_frees_the_coordinator_of_an_ended_job(tmp_path, monkeypatch):
    coordinators, decide = [], Coordinator.decide

    def noted(self, *sums):
        coordinators.append(weakref.ref(self))
        return decide(self, *sums)

    monkeypatch.setattr(Coordinator, "decide", noted)

    async def main():
        layout = keys.Layout(tmp_path, ["a", "b"], policy="open", memory_bytes=2**29)
        places = [(site, name) for site in "ab" for name in layout.nodes]
        nodes = [Node(layout.config(*place)) for place in places]
        try:
            for node, place in zip(nodes, places, strict=True):
                await node.start(layout.listener(*place))
            await eventually(lambda: all(len(node.host.log.live()) == 3 for node in nodes))
            await asyncio.to_thread(lambda: Run(Sites(layout), [tastes(300, 900)] * 2, 3).fit())
            assert coordinators
            await eventually(lambda: not any(each() for each in coordinators))
        finally:
            await asyncio.gather(*(node.stop() for node in nodes))

    gc.freeze()  # as in a node's process
    gc.disable()
    try:
        asyncio.run(main())
    finally:
        gc.enable()
        gc.unfreeze()

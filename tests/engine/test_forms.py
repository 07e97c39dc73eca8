"""A malformed message from another site ends the job with a refusal that names it."""

import asyncio
import random
import tracemalloc

import numpy as np
import pytest

from farspan.border.messages import CROSSING_KINDS
from farspan.client.connection import Connection
from farspan.codec.exact import pack
from farspan.engine.forms import Forms
from farspan.engine.post import Post
from farspan.errors import Refused
from farspan.node.node import Node
from farspan.solver.layout import Layout
from farspan.solver.wire import arrays_of
from farspan.specs import SolverSettings, Weighting
from tests.engine.harness import Run, split, tastes
from tests.leak.view import tapped
from tests.support import keys
from tests.support.site import eventually
from tests.transport.test_fuzz import damaged

JOBS = [(700, "fast"), (700, "float32"), (700, "textbook"), (20, "fast")]


@pytest.fixture(scope="module")
def samples(open_sites):
    """(forms, name, payload) of every message of a few real jobs."""
    found = []
    for columns, method in JOBS:
        run = Run(open_sites, split(tastes(600, columns, groups=4)), 3, Weighting(idf=True))
        for client in run.clients:
            client.audit.tap(True)
        settings = SolverSettings(method=method, rounds=2)
        forms = Forms(Layout(columns, 3, settings), 3)
        forms.narrow_columns = columns if columns < 100 else None
        messages = tapped(run.clients, open_sites.sites, run.fit(settings).manifest.job)
        found += [(forms, name, payload) for name, payload in sorted(messages.items())]
    return found


def test_every_kind_of_message_is_refused_in_another_form(samples):
    assert {name.kind for _, name, _ in samples} == set(CROSSING_KINDS) - {"result"}
    for forms, name, payload in samples:
        forms.check(name, payload)
        for wrong in (b"", payload[:-1], payload + b"\0", pack(np.zeros(3)), pack()):
            with pytest.raises(Refused, match=f"{name.site}'s {name.kind} message .* is malformed"):
                forms.check(name, wrong)


def test_damaged_messages_are_refused_or_keep_their_form_in_bounded_memory(samples):
    rng, refused = random.Random(0), 0
    tracemalloc.start()
    try:
        for forms, name, payload in rng.choices(samples, k=5000):
            try:
                forms.check(name, damaged(payload[:80], rng) + payload[80:])
            except Refused:
                refused += 1
        assert tracemalloc.get_traced_memory()[1] < 2**22
    finally:
        tracemalloc.stop()
    assert refused > 2500


class Sites:
    """Stands in for a federation, with its nodes in this process so that one can be made faulty."""

    def __init__(self, layout):
        self.layout, self.sites = layout, ["a", "b"]

    def connect(self, site):
        return Connection(self.layout.profile(site))


def test_a_job_ends_with_a_refusal_that_names_the_author(tmp_path, monkeypatch):
    send = Post.send

    async def send_short_tallies_to_a(post, kind, round, part, to, make):
        async def short():
            sizes, *rest = arrays_of(await make())
            return pack(sizes, *(array[:-1] for array in rest))

        faulty = (post._site, kind, list(to)) == ("b", "moments", ["a"])
        await send(post, kind, round, part, to, short if faulty else make)

    def fit(sites):
        with pytest.raises(Refused, match=r"b's moments message .* is malformed: it has i8 \["):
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

    monkeypatch.setattr(Post, "send", send_short_tallies_to_a)
    asyncio.run(main())

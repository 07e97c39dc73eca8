"""A commit's look at its files grows with their number, and not with the nodes' too."""

import asyncio
from types import SimpleNamespace

from farspan.placement import Placement
from farspan.rows.state import File, State
from farspan.rows.storage.store import Store

NODES = [f"n{number}" for number in range(80)]


def short_of_copies(count, lost):
    """At a site whose first node lacks the `lost` copies."""

    async def ask(node, _method, copies, _timeout_s):
        return [copy for copy in copies if node == NODES[0] and copy in lost]

    def file(number):
        return File("", 1, {NODES[(number + step) % len(NODES)]: str(number) for step in (0, 1)})

    state = State(files={str(number): file(number) for number in range(count)})
    log = SimpleNamespace(live=lambda: NODES, placement=lambda: Placement(frozenset(NODES)))
    store = SimpleNamespace(state=state, host=SimpleNamespace(log=log), ask=ask)
    return asyncio.run(Store.short_of_copies(store, list(state.files)))


def test_each_file_is_looked_at_once(monkeypatch):
    looks, intact_on = [], File.intact_on
    monkeypatch.setattr(File, "intact_on", lambda *given: looks.append(1) or intact_on(*given))
    assert short_of_copies(400, lost={"0", "5", "79"}) == {"0", "79"}
    assert len(looks) <= 400

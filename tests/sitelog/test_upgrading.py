"""No node applies what it does not wholly understand, and one that has done so is healed."""

import asyncio
from contextlib import nullcontext

import pytest
from msgspec import Struct
from msgspec.msgpack import encode

from farspan.errors import Unavailable
from farspan.sitelog import upgrading
from farspan.sitelog.table import Entry, Table, Unreadable
from tests.support.site import Cluster, eventually

OLD, NEW = "1-old", "2-new"


class Put(Struct):
    key: str


class Later(Struct):
    """What a later build makes of `Put`."""

    key: str
    hidden: bool = False


class Builds:
    def __init__(self):
        self.later = set()

    def __call__(self, host):
        def apply(state, command, _entry):
            state[command.key] = getattr(command, "hidden", False)

        command = Later if host.config.node in self.later else Put
        return host.log.table("keys", dict[str, bool], command, {}, apply)


def on_site(test):
    async def run(folder):
        builds = Builds()
        async with asyncio.timeout(150), Cluster(folder, builds) as cluster:
            await test(cluster.site, builds)

    def named(tmp_path):
        asyncio.run(run(tmp_path))

    return named


async def run_as(site, arithmetic, *nodes):
    await asyncio.gather(*(site.stop(node) for node in nodes if node in site.hosts))
    for node in nodes:
        await site.start(node, arithmetic)


async def serving(site, *nodes):
    logs = [site.hosts[node].log for node in nodes]
    await eventually(lambda: all(log.caught_up and not log.trouble() for log in logs))


async def diverge(site, node):
    """As an earlier release did that ignored a field, and then made a checkpoint."""
    await run_as(site, OLD, *site.nodes)
    await site.settled()
    await site.services["n0"].propose(Put("erased"))
    await site.hosts[node].log.sync()
    replica = site.hosts[node].log._replica
    site.services[node].state["erased"] = True
    replica.machine.verified(replica.core.journal)
    replica.step_soon()
    await site.services["n0"].propose(Put("later"))
    journal = replica.core.journal
    await eventually(lambda: not journal.dirty and journal.saved == journal.last)
    await site.hosts[node].log.sync()


@on_site
async def test_a_node_stops_at_a_field_that_it_does_not_know(site, builds):
    builds.later = {"n0", "n1"}
    for node in builds.later:
        await site.restart(node)
    await site.services["n0"].propose(Later("erased", hidden=True))
    await eventually(lambda: "unknown field 'hidden'" in (site.hosts["n2"].log.trouble() or ""))
    assert not site.services["n2"].state and not site.hosts["n2"].log.caught_up
    builds.later.add("n2")
    await site.restart("n2")
    assert site.services["n2"].state == {"erased": True}


@on_site
async def test_a_node_applies_nothing_of_a_later_release_even_if_it_could_read_it(site, _builds):
    for node in "n0", "n1":
        await run_as(site, NEW, node)
        await eventually(lambda: site.hosts[node].log.has_joined(node))  # noqa: B023
        await eventually(lambda: all(m.keeper for m in site.hosts[node].log.members().values()))  # noqa: B023
    await serving(site, "n0", "n1")
    await site.services["n0"].propose(Put("by new rules"))
    await eventually(lambda: "of a later release" in (site.hosts["n2"].log.trouble() or ""))
    assert not site.services["n2"].state
    await run_as(site, NEW, "n2")
    await site.settled()
    assert site.services["n2"].state == {"by new rules": False}


@pytest.mark.parametrize("wrong", ["n0", "n2"])
def test_a_node_that_has_diverged_copies_the_sites_tables_before_it_serves(tmp_path, wrong):
    @on_site
    async def play(site, _builds):
        await diverge(site, wrong)
        for _ in range(2):  # the copy is on its disk
            await run_as(site, NEW, *site.nodes)
            await serving(site, wrong)
            assert site.services[wrong].state["erased"] is False
            await site.settled()
            await site.services[wrong].propose(Put("new"))
        assert site.services[wrong].state == dict.fromkeys(["erased", "later", "new"], False)

    play(tmp_path)


@on_site
async def test_two_nodes_that_differ_wait_for_the_third(site, _builds):
    await diverge(site, "n0")
    await asyncio.gather(*map(site.stop, ["n0", "n1", "n2"]))
    await run_as(site, OLD, "n2")
    await run_as(site, NEW, "n0", "n1")
    logs = [site.hosts[node].log for node in ("n0", "n1")]
    await eventually(lambda: all("tables differ" in (log.trouble() or "") for log in logs))
    assert not any(log.caught_up for log in logs)
    with pytest.raises(Unavailable):
        await site.services["n0"].propose(Put("too early"), timeout_s=1)
    await run_as(site, NEW, "n2")
    await site.settled()
    assert [table.state for table in site.services.values()] == [
        {"erased": False, "later": False}
    ] * 3


def test_nodes_that_all_differ_take_the_tables_that_are_nearest_to_the_others():
    votes = [{"rows": b"wrong", "jobs": b"a"}, {"rows": b"right", "jobs": b"b"}]
    assert upgrading._elected(votes, 3) is None
    assert upgrading._elected([*votes, {"rows": b"right", "jobs": b"c"}], 3)["rows"] == b"right"


class Inner(Struct, array_like=True):
    number: int


class Outer(Struct):
    parts: dict[str, list[Inner]]


@pytest.mark.parametrize(
    ("sent", "is_read"),
    [
        ({"parts": {"a": [[1]]}}, True),
        ({"parts": {"a": [[1], [2, "more"]]}}, False),
        ({"parts": {}, "other": None}, False),
    ],
)
def test_a_field_is_missed_at_any_depth_of_an_entry_or_checkpoint(sent, is_read):

    table = Table("t", Outer, Outer, Outer({}), lambda *_: None, None)
    table.run(encode(sent), Entry(1, 1))
    for read in (
        lambda: table.run(encode(sent), Entry(1, 1), True),
        lambda: table.restore(encode(sent), True),
    ):
        with nullcontext() if is_read else pytest.raises(Unreadable, match="unknown field"):
            read()

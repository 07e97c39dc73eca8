"""The order in which `farspan site restart` restarts a site's nodes."""

import pytest
from msgspec.structs import replace

from farspan.client.operator import OperatorClient
from farspan.errors import Unavailable
from farspan.node.api import Health, MemberStatus


class Site(OperatorClient):
    """Three nodes, which come back at once with the arithmetic that is installed on them.

    ``groups`` has the nodes that were restarted between two looks at the site's readiness.
    """

    def __init__(self, running, installed, down=None):
        super().__init__(self)
        self.running, self.installed = (
            dict(zip(("n0", "n1", "n2"), each, strict=True)) for each in (running, installed)
        )
        self.down = down
        self.starts = dict.fromkeys(self.running, 0)
        self.groups = [[]]

    def members(self):
        duties = {"live": True, "keeper": True, "draining": False, "needed_for": 0}
        return [MemberStatus(node=n, address=n, leader=n == "n1", **duties) for n in self.running]

    def health(self, address):
        if address == self.down:
            raise Unavailable("down")
        usual = list(self.running.values()).count(self.running[address]) > 1
        return Health(
            **dict.fromkeys(Health.__struct_fields__)
            | {
                "ready": usual,
                "trouble": None if usual else "it gets no work",
                "started_us": self.starts[address],
                "arithmetic": self.running[address],
            }
        )

    def request(self, verb, path, json, address):
        self.running[address] = self.installed[address]
        self.starts[address] += 1
        self.groups[-1].append(address)

    def _arithmetic_differs(self, members):
        if self.groups[-1]:
            self.groups.append([])
        return super()._arithmetic_differs(members)


@pytest.mark.parametrize(
    ("running", "installed", "groups"),
    [
        ("aaa", "aaa", [["n0"], ["n2"], ["n1"]]),
        ("aaa", "bbb", [["n0"], ["n2", "n1"]]),
        ([None] * 3, "bbb", [["n0"], ["n2", "n1"]]),
        ("baa", "bbb", [["n0", "n2", "n1"]]),
    ],
)
def test_nodes_restart_together_only_for_new_arithmetic(running, installed, groups):
    site = Site(running, installed)
    assert list(site.restart_all(timeout_s=0)) == ["n0", "n2", "n1"]
    assert site.groups == groups


class Leaderless(Site):
    addresses = ("n0", "n1", "n2")

    def members(self):
        raise Unavailable("no leader")

    def health(self, address):
        return replace(super().health(address), node=address)


def test_an_upgrade_that_has_stopped_the_log_is_finished():
    site = Leaderless("baa", "bbb")
    assert list(site.restart_all(timeout_s=0)) == ["n0", "n1", "n2"]
    with pytest.raises(Unavailable, match="no leader"):
        list(site.restart_all(timeout_s=0))


def test_a_machine_that_lacks_the_release_is_named():
    with pytest.raises(Unavailable, match="node n2: it gets no work"):
        list(Site("aaa", "bba").restart_all(timeout_s=0))


def test_nothing_restarts_while_a_node_is_down():
    site = Site("baa", "bbb", down="n2")
    with pytest.raises(Unavailable):
        list(site.restart_all(timeout_s=0))
    assert site.groups == [[]]

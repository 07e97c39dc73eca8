"""`node recover` asks the other sites first."""

import pytest

from farspan.client.operator import OperatorClient
from farspan.errors import Refused
from farspan.sim.federation import Federation
from tests.support.waiting import until


def test_a_recovery_is_refused_while_another_site_reaches_the_missing_keepers(tmp_path):
    with Federation(tmp_path, ["a", "b"], {"a": 7, "b": 3}, None, policy="open", threads=1) as fed:
        operator = OperatorClient(fed.connect("a"))
        until(lambda: sum(member.keeper for member in operator.members()) == 5)
        spares = [member.node for member in operator.members() if not member.keeper]
        keepers = [node for node in fed.nodes("a") if node not in spares]
        for spare in spares:
            for keeper in keepers:
                fed.part("a", spare, keeper)
        until(lambda: not any(fed.health("a", spare).leader for spare in spares))
        with pytest.raises(Refused, match=r"site b reaches node n\d, which leads this site"):
            operator.recover(fed.address("a", spares[0]))
        for keeper in keepers:
            fed.kill("a", keeper)
        members = operator.recover(fed.address("a", spares[0]))
        assert [member.node for member in members if member.keeper] == spares

"""A leader that stays. journal/bug-leader-without-an-uplink.md has the rule that misses it."""

import pytest

from tests.border.test_uplink import reaches, run  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it tries only its way out")
def test_a_leader_that_no_site_can_dial_passes_the_lead_on(run):  # noqa: F811
    @run
    async def story(cluster, cut):
        leader = await cluster["a"].leader()
        for host in cluster["b"].hosts.values():
            cut(host, "a", [leader])
        assert any([await reaches(cluster, "b", "a") for _ in range(4)])

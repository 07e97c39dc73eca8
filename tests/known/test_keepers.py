"""A site that waits for an operator. journal/restart-without-a-keeper.md has the reasons."""

import asyncio

import pytest

from farspan.errors import Unavailable
from tests.sitelog.test_site import scenario


@pytest.mark.xfail(strict=True, raises=Unavailable, reason="a restart needs every keeper")
@scenario(nodes=5)
async def test_four_of_five_keepers_restart_a_site(site):
    await site.services["n0"].put(0)
    await asyncio.gather(*map(site.stop, site.nodes))
    await asyncio.gather(*map(site.start, site.nodes[:-1]))
    await site.services["n0"].put(1, timeout_s=10)

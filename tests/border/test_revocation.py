"""A revoked node gets nothing more, also on a connection that is open."""

import asyncio

import pytest
import uvloop

from farspan.errors import Unavailable
from farspan.transport.api import Method
from tests.border.world import ECHO, world

TELL = Method[bytes, bytes]("test.tell", bytes, bytes)


def revoke_the_other_site(w, site):
    for host in w.cluster[site].hosts.values():
        host.rpc.identity.is_revoked = lambda caller: caller.site != site


@pytest.mark.parametrize("what", ["call", "answer"])
def test_no_payload_goes_to_a_revoked_node(tmp_path, what):
    heard = []

    async def scenario():
        async with world(tmp_path) as w:
            a, b = await w.border("a"), await w.border("b")

            async def tell(_site, request):
                heard.append(request)
                revoke_the_other_site(w, "b")
                return b"secret"

            b.serve(TELL, tell)
            await a.call("b", ECHO, b"")

            async def revoke_just_before_sending(_messages):
                revoke_the_other_site(w, "a")

            if what == "call":
                a._tap.keep = revoke_just_before_sending
            with pytest.raises(Unavailable, match="closed"):
                await a.call("b", TELL, b"question")
            await asyncio.sleep(0.5)  # for a call that should not be on its way

    uvloop.run(scenario())
    assert heard == ([] if what == "call" else [b"question"])

"""Clients and nodes go on while certificates and trust files change, and only as they should."""

import asyncio

import msgspec
import pytest

from farspan.client.connection import Connection
from farspan.client.operator import OperatorClient
from farspan.config import load_node
from farspan.errors import BadInput, Forbidden, Unavailable
from farspan.transport.http import caller, json_response
from farspan.transport.identity import Identity
from tests.support.keys import Layout
from tests.transport.servers import running
from tests.transport.test_identity import der, layout  # noqa: F401


def serve_serial(server):
    async def serial(request):
        return json_response(caller(request).serial)

    server.api.route("GET", "/v1/health", "reader", serial)


def ask(connection):
    return asyncio.to_thread(connection.call, "GET", "/v1/health", retry_s=0)


@pytest.mark.parametrize("change", ["rotated", "revoked"])
def test_a_running_client_takes_up_its_new_profile(layout, change):  # noqa: F811
    authority, profile = layout.authority("a"), layout.profile("a", "reader")

    async def main(connection):
        async with running(layout, serve_serial) as servers:
            old = await ask(connection)
            if change == "rotated":
                authority.rotate()
                connection.close()
            for server in servers:
                authority.issue_node(server.config.node)
                server.identity.reload()
                server.identity.is_revoked = lambda who: change == "revoked" and who.serial == old
            with pytest.raises(Forbidden):
                await ask(connection)
            authority.issue_profile(profile, "reader", ["reader"])
            assert await ask(connection) == authority.holder(profile).serial != old

    with Connection(profile) as connection:
        asyncio.run(main(connection))


def test_a_running_client_ignores_the_profile_of_another_site_of_that_name(layout):  # noqa: F811
    other, profile = Layout(layout.folder / "staging"), layout.profile("a")

    async def main(connection):
        async with running(other, serve_serial):
            serial = layout.authority("a").holder(profile).serial
            profile.write_bytes(other.profile("a").read_bytes())
            with pytest.raises(Unavailable):
                await ask(connection)
            async with running(layout, serve_serial):
                assert await ask(connection) == serial

    with Connection(profile) as connection:
        asyncio.run(main(connection))


def test_a_read_that_waited_through_its_revocation_gets_no_answer(layout):  # noqa: F811
    def prepare(server):
        async def wait(_):
            server.identity.is_revoked = lambda _: True
            return json_response("news")

        server.api.route("GET", "/v1/health", "reader", wait)

    async def main():
        async with running(layout, prepare):
            connection = Connection(layout.profile("a"))
            with connection, pytest.raises(Forbidden, match="revoked"):
                await ask(connection)

    asyncio.run(main())


def test_one_node_with_a_bad_certificate_is_not_blamed_on_the_profile(layout):  # noqa: F811
    authority = layout.authority("a")

    async def main(operator):
        async with running(layout, serve_serial) as servers:
            authority.rotate()
            for server, error in zip(servers, [Unavailable, Unavailable, Forbidden], strict=True):
                authority.issue_node(server.config.node)
                server.identity.reload()
                operator._connection.close()
                with pytest.raises(error, match="certificate"):
                    await asyncio.to_thread(operator.health, server.config.listen)

    with Connection(layout.profile("a")) as connection:
        asyncio.run(main(OperatorClient(connection)))


def test_a_trust_file_may_go_once_its_site_has_left_the_configuration(layout):  # noqa: F811
    def configure():
        path.write_bytes(msgspec.json.encode(layout.federation))

    path, foreign = layout.folder / "farspan.json", layout.authority("c").issue("n0", ["node"], 1)
    configure()
    identity = Identity(config := load_node(path, "a", "n0"))
    config.ca_files["c"].unlink()
    with pytest.raises(BadInput, match=r"c\.pem"):
        identity.reload()
    del layout.federation.sites["c"]
    configure()
    assert identity.reload() and not identity.client_context("c").get_ca_certs()
    with pytest.raises(Forbidden):
        identity.caller(der(foreign))

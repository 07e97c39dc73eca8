import asyncio
import shutil
import ssl
import time

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace

from farspan.client.connection import Connection
from farspan.errors import BadInput, Forbidden, Unavailable
from farspan.transport.api import ANY_CLIENT
from farspan.transport.frames import Frame, Kind, encode_frame
from farspan.transport.http import caller, json_response
from farspan.transport.identity import Identity
from farspan.transport.rpc import Method
from farspan.transport.sockets import RPC_GREETING, connect, dial
from farspan.transport.wire import to_parts
from tests.support.keys import Layout
from tests.transport.servers import running

PING = Method("ping", int, int)


@pytest.fixture
def layout(tmp_path):
    return Layout(tmp_path, ["a", "b", "c"])


def der(pem: bytes) -> bytes:
    return x509.load_pem_x509_certificate(pem).public_bytes(Encoding.DER)


def serve_ping(server):
    async def ping(number):
        return number

    server.rpc.serve(PING, ping)


@pytest.mark.parametrize("claimed_site", ["a", "b", "c"])
def test_a_foreign_authority_speaks_only_for_its_own_nodes(layout, claimed_site):
    identity = Identity(layout.config("a", "n0"))
    foreign = layout.authority("b")
    foreign.site = claimed_site
    for claimed, granted in [(["admin"], set()), (["peer"], set()), (["node", "admin"], {"peer"})]:
        caller = identity.caller(der(foreign.issue("n1", claimed, 1)))
        assert (caller.site, caller.roles) == ("b", granted)


def test_local_roles(layout):
    identity = Identity(layout.config("a", "n0"))
    cases = [(["admin"], set(ANY_CLIENT)), (["reader", "peer"], {"reader"}), (["node"], {"node"})]
    for claimed, granted in cases:
        assert identity.caller(der(layout.authority("a").issue("x", claimed, 1))).roles == granted
    with pytest.raises(BadInput, match="choose among"):
        layout.authority("a").issue_profile(layout.folder / "p", "x", ["node"])


def test_an_authority_listed_by_two_sites_speaks_for_neither(layout):
    config = layout.config("a", "n0")
    with config.ca_files["b"].open("a") as file:
        file.write(config.ca_files["c"].read_text())
    with pytest.raises(Forbidden, match="exactly one"):
        Identity(config).caller(der(layout.config("c", "n0").key_file.read_bytes()))


def test_expiry_ends_a_certificate_that_was_already_accepted(layout, monkeypatch):
    identity = Identity(layout.config("a", "n0"))
    certificate = der(layout.authority("a").issue("x", ["reader"], 1))
    later = identity.caller(certificate).expires_s + 1
    monkeypatch.setattr(time, "time", lambda: later)
    with pytest.raises(Forbidden, match="expired"):
        identity.caller(certificate)


def test_wrong_key_files_are_named_and_change_nothing(layout):
    config = layout.config("a", "n0")
    identity = Identity(config)
    serial = identity.me.serial
    for source in (layout.config("a", "n1"), layout.config("b", "n0")):
        shutil.copy(source.key_file, config.key_file)
        with pytest.raises(BadInput, match="is not a certificate of node n0"):
            identity.reload()
    config.key_file.write_text("half a file")
    with pytest.raises(BadInput, match=r"cannot load .*n0\.pem"):
        identity.reload()
    assert identity.me.serial == serial
    layout.authority("a").issue_node("n0")
    assert identity.reload() and identity.me.serial != serial and not identity.reload()


def test_only_this_sites_nodes_can_call(layout):
    async def answered(key_file) -> bool:
        context = ssl.create_default_context(cafile=layout.authority("a").ca_file)
        context.check_hostname = False
        if key_file:
            context.load_cert_chain(key_file)
        sock = await dial(layout.address("a", "n0"), RPC_GREETING)
        try:
            reader, writer = await asyncio.open_connection(
                sock=sock, ssl=context, server_hostname=""
            )
            writer.write(encode_frame(Frame(Kind.REQUEST, 0, "ping", to_parts(1))))
            reply = await reader.read(1)
        except OSError:
            return False
        writer.transport.abort()
        return bool(reply)

    async def main():
        async with running(layout, serve_ping) as servers:
            for key_file in (None, layout.profile("a"), layout.config("b", "n1").key_file):
                assert not await answered(key_file)
            assert not servers[0].rpc.calls
            assert await answered(layout.config("a", "n1").key_file)

    asyncio.run(main())


def test_a_call_reaches_only_the_node_that_it_names(layout):
    async def main():
        async with running(layout, serve_ping) as ours, running(layout, serve_ping, "b") as theirs:
            rpc = ours[0].rpc
            for site, node, cause in [("a", "n2", "n2 answered instead"), ("b", "n1", "verify")]:
                rpc.set_addresses({"n1": layout.address(site, node)})
                with pytest.raises(Unavailable, match=cause):
                    await rpc.call("n1", PING, 1)
            assert not any(server.rpc.calls for server in ours + theirs)
            connection = Connection(layout.profile("a"))
            with pytest.raises(Forbidden, match="does not trust site a"):
                await asyncio.to_thread(
                    connection.request, "GET", "/", address=layout.address("b", "n0")
                )

    asyncio.run(main())


def test_revocation_ends_open_connections_in_both_directions(layout):
    async def main():
        async with running(layout, serve_ping) as (first, second, third):
            calls = [(first.rpc, "n1"), (second.rpc, "n0")]
            for rpc, node in calls:
                await rpc.call(node, PING, 1)
            first.identity.is_revoked = lambda caller: caller.name == "n1"
            for rpc, node in calls:
                with pytest.raises(Unavailable):
                    await rpc.call(node, PING, 1)
            assert first.rpc.calls["ping"] == second.rpc.calls["ping"] == 1
            await third.rpc.call("n0", PING, 1)

    asyncio.run(main())


def test_an_authority_rotates_with_an_overlap(layout):
    authority = layout.authority("b")
    identity = Identity(layout.config("a", "n0"))
    old = der(authority.issue("n0", ["node"], 1))
    authority.rotate()
    new = der(authority.issue("n0", ["node"], 1))
    assert identity.reload()
    assert identity.caller(old).roles == identity.caller(new).roles == {"peer"}
    authority.retire()
    assert identity.reload() and identity.caller(new).site == "b"
    with pytest.raises(Forbidden):
        identity.caller(old)


def test_set_up_never_replaces_an_authority(layout):
    authority = layout.authority("a")
    assert authority.set_up() == []
    assert {path.stat().st_mode & 0o77 for path in authority.keys_dir.glob("*.*")} == {0}
    authority.key_file.unlink()
    with pytest.raises(BadInput, match="already has an authority"):
        authority.set_up()
    with pytest.raises(BadInput, match="cannot load"):
        Identity(replace(layout.config("a", "n0"), key_file=layout.folder / "missing"))


@pytest.mark.parametrize("mistake", ["half a file", "another node's", "expired"])
def test_the_old_keys_also_open_new_links(layout, mistake):
    config = layout.config("a", "n0")

    async def main():
        async with running(layout, serve_ping) as ours, running(layout, serve_ping, "b"):
            identity = ours[0].identity
            if mistake == "half a file":
                config.key_file.write_text("-----BEGIN")
                config.ca_files["a"].unlink()
            elif mistake == "another node's":
                shutil.copy(layout.config("c", "n0").key_file, config.key_file)
            else:
                layout.authority("a").issue_node("n0", days=1e-9)
            with pytest.raises(BadInput, match=r"n0\.pem|a\.pem"):
                identity.reload()
            assert await ours[0].rpc.call("n1", PING, 1) == 1
            sock = await connect(layout.address("b", "n0"))
            tls = {"ssl": identity.client_context("b"), "server_hostname": ""}
            reader, writer = await asyncio.open_connection(sock=sock, **tls)
            writer.write(b"GET / HTTP/1.1\r\nHost: b\r\n\r\n")
            assert (await reader.readline()).startswith(b"HTTP/1.1 404")
            writer.transport.abort()

    asyncio.run(main())


@pytest.mark.parametrize("name", ["ada.json", "ada.toml"])
@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_profiles_work_in_each_format_and_encoding(layout, name, encoding):
    profile = layout.authority("a").issue_profile(layout.folder / name, "ada", ["reader"])
    profile.write_text(profile.read_text(), encoding)
    assert layout.authority("a").holder(profile).name == "ada"

    async def whoami(request):
        return json_response(caller(request).name)

    async def main():
        async with running(layout, lambda server: server.api.route("GET", "/", "reader", whoami)):
            with Connection(profile) as connection:
                assert await asyncio.to_thread(connection.call, "GET", "/") == "ada"

    asyncio.run(main())

"""Every endpoint against every role, another site, an unknown authority and no credentials."""

import asyncio
import http.client
import re
import ssl
from contextlib import closing

import pytest

from farspan.config import split_address
from farspan.errors import Unavailable
from farspan.node.credentials import RESCUE_PATHS
from farspan.node.node import Node
from tests.support.keys import Layout
from tests.support.site import eventually

CLIENTS = "loader submitter reader scorer admin"

# Who may call what. A new endpoint fails the test until someone has decided that here.
ALLOWED = {
    CLIENTS: [
        "GET /metrics",
        "GET /v1/health",
        "GET /v1/whoami",
        "GET /v1/nodes",
        "GET /v1/datasets",
        "GET /v1/datasets/{dataset}",
        "GET /v1/datasets/{dataset}/items",
        "GET /v1/datasets/{dataset}/spread",
        "POST /v1/datasets/{dataset}/lookup",
        "GET /v1/models",
        "GET /v1/models/{model}",
    ],
    "loader admin": [
        "PUT /v1/datasets/{dataset}",
        "PUT /v1/datasets/{dataset}/items",
        "PUT /v1/datasets/{dataset}/batches/{batch}",
        "GET /v1/datasets/{dataset}/batches/{batch}",
        "PUT /v1/datasets/{dataset}/seals/{label}",
        "POST /v1/datasets/{dataset}/awaited",
        "POST /v1/datasets/{dataset}/shareable",
        "POST /v1/datasets/{dataset}/offers",
        "GET /v1/datasets/{dataset}/awaited",
        "POST /v1/datasets/{dataset}/erased",
        "POST /v1/datasets/{dataset}/lacking",
        "GET /v1/datasets/{dataset}/loads",
        "POST /v1/datasets/{dataset}/loads",
        "PUT /v1/datasets/{dataset}/loads/{load}/batches/{number}",
        "POST /v1/datasets/{dataset}/loads/{load}/commit",
        "GET /v1/datasets/{dataset}/first-day",
        "POST /v1/datasets/{dataset}/histories",
        "POST /v1/datasets/{dataset}/histories/{load}/commit",
        "PUT /v1/datasets/{dataset}/readmissions/{id}",
    ],
    "loader submitter admin": ["GET /v1/datasets/{dataset}/holdings"],
    "submitter admin": [
        "GET /",
        "GET /static/{name}",
        "GET /v1/status",
        "GET /v1/sites",
        "GET /v1/losses",
        "POST /v1/models",
        "POST /v1/plans",
        "POST /v1/absentees",
        "POST /v1/nights",
        "GET /v1/jobs",
        "PUT /v1/jobs/{job}",
        "GET /v1/jobs/{job}",
        "POST /v1/jobs/{job}/cancel",
        "POST /v1/jobs/{job}/renewal",
        "GET /v1/jobs/{job}/rivals",
        "GET /v1/jobs/{job}/why",
    ],
    "submitter reader scorer admin": [
        "GET /v1/models/{model}/versions",
        "GET /v1/models/{model}/versions/{version}",
    ],
    "scorer admin": [
        f"POST /v1/models/{{model}}/versions/{{version}}/scores/{what}"
        for what in ("plan", "part", "outliers", "carriers", "trial", "lookup")
    ],
    "reader scorer admin": [
        "GET /v1/models/{model}/versions/{version}/blocks/{block}",
        "POST /v1/models/{model}/versions/{version}/items",
    ],
    "admin": [
        "GET /v1/datasets/{dataset}/blocking",
        "GET /v1/datasets/{dataset}/quarantines",
        "POST /v1/datasets/{dataset}/quarantines",
        "POST /v1/datasets/{dataset}/extensions",
        "POST /v1/datasets/{dataset}/expire",
        "POST /v1/datasets/{dataset}/exposure/renew",
        "POST /v1/datasets/{dataset}/exposure/separate",
        "POST /v1/datasets/{dataset}/exposure/share",
        "POST /v1/models/{model}/rollback",
        "POST /v1/models/{model}/promote",
        "GET /v1/audit/segments",
        "GET /v1/audit/segments/{segment}",
        "GET /v1/audit/gaps",
        "PUT /v1/audit/tap",
        "GET /v1/audit/payloads/{sha256}",
        "GET /v1/revocations",
        "POST /v1/revocations",
        "PUT /v1/nodes/{node}",
        "POST /v1/nodes/{node}/drain",
        "DELETE /v1/nodes/{node}",
        "POST /v1/recover",
        "POST /v1/resume",
        "POST /v1/backups",
        "PUT /v1/backups/{run}",
        "POST /v1/restores",
        "PUT /v1/restores/{run}",
        "POST /v1/sites/consent",
        "POST /v1/sites/withdraw",
        "PUT /v1/sites/{site}/absence",
        "DELETE /v1/sites/{site}/absence",
        "PATCH /v1/models/{model}",
        "DELETE /v1/models/{model}",
        "DELETE /v1/datasets/{dataset}",
        "POST /v1/datasets/{dataset}/reopen",
        "POST /v1/restart",
        "POST /v1/faults",
    ],
    "peer": ["GET /v1/border"],
}
ENDPOINTS = {endpoint: set(who.split()) for who, listed in ALLOWED.items() for endpoint in listed}
JUNK_BODIES = [b"", b"null", b"[]", b'{"x": 1}', b"\xff" * 64, b"1e999", b'"\\ud800"']
JUNK_SEGMENTS = ["1", "latest", "-1", "9" * 30, "..%2F..%2Fx", "%00", "%ff", "%C2%B2", "x" * 300]


@pytest.fixture
def run(tmp_path):
    """Runs the blocking ``test(layout, node)`` against a site of three whole nodes."""

    async def main(test):
        layout = Layout(tmp_path, ["a", "b"])
        nodes = [Node(layout.config("a", name)) for name in layout.nodes]
        try:
            for node in nodes:
                await node.start(layout.listener("a", node.host.config.node))
            await eventually(lambda: all(node.host.log.caught_up for node in nodes))
            await asyncio.to_thread(test, layout, nodes[0])
        finally:
            await asyncio.gather(*(node.stop() for node in nodes))

    return lambda test: asyncio.run(main(test))


def connect(layout, key_file):
    context = ssl.create_default_context(cafile=layout.authority("a").ca_file)
    if key_file:
        context.load_cert_chain(key_file)
    host, port = split_address(layout.address("a", "n0"))
    return closing(http.client.HTTPSConnection(host, port, context=context, timeout=60))


def status(link, endpoint, segment="1", body=b"") -> int | None:
    """None if TLS refused the caller."""
    verb, path = re.sub(r"\{\w+\}", segment, endpoint).split()
    try:
        link.request(verb, path, body)
        response = link.getresponse()
        response.read()
    except (ssl.SSLError, ConnectionError):
        link.close()
        return None
    return response.status


def test_each_endpoint_admits_exactly_its_roles(run, tmp_path):
    def test(layout, node):
        assert {f"{route.verb} {route.path}" for route in node.server.api.routes} == set(ENDPOINTS)
        forger = layout.authority("b")
        forger.site = "a"
        callers = {role: layout.profile("a", role) for role in CLIENTS.split()} | {
            "peer": layout.config("b", "n0").key_file,
            "a node of this site": layout.config("a", "n1").key_file,
            "another site's admin": layout.profile("b"),
            "a forged admin": forger.issue_profile(tmp_path / "forged", "admin", ["admin"]),
        }
        for who, key_file in callers.items():
            with connect(layout, key_file) as link:
                statuses = {endpoint: status(link, endpoint) for endpoint in ENDPOINTS}
            admitted = {endpoint for endpoint, code in statuses.items() if code != 403}
            assert admitted == {name for name, roles in ENDPOINTS.items() if who in roles}, who
            assert not {None, 500} & set(statuses.values()), who
        for key_file in (None, Layout(tmp_path / "stranger").profile("a")):
            with connect(layout, key_file) as link:
                assert {status(link, endpoint) for endpoint in ENDPOINTS} == {None}

    run(test)


def test_junk_gets_a_clear_error_from_every_endpoint(run):
    def test(layout, node):
        with connect(layout, layout.profile("a")) as link:
            assert status(link, "PUT /v1/datasets/1", body=b'{"columns": 9}') == 200
            model = b'{"name": "1", "dataset": "1", "k": 2}'
            assert status(link, "POST /v1/models", body=model) == 200
            cases = [("1", body) for body in JUNK_BODIES] + [(s, b"{}") for s in JUNK_SEGMENTS]
            failed = [
                (endpoint, *case)
                for endpoint in ENDPOINTS
                for case in cases
                if status(link, endpoint, *case) in (None, 500)
            ]
        assert not failed

    run(test)


def test_a_node_that_has_not_caught_up_serves_only_its_operator(tmp_path):
    """It cannot know who has been revoked."""

    def ask_everything(layout):
        with connect(layout, layout.profile("a")) as link:
            asked = set(ENDPOINTS) - {"POST /v1/recover", "GET /v1/border"}
            return {e.split()[1] for e in asked if status(link, e) != Unavailable.status}

    async def main():
        layout = Layout(tmp_path)
        node = Node(layout.config("a", "n0"))
        await node.start(layout.listener("a", "n0"))
        try:
            assert await asyncio.to_thread(ask_everything, layout) == RESCUE_PATHS - {
                "/v1/recover",
                "/v1/border",
            }
        finally:
            await node.stop()

    asyncio.run(main())

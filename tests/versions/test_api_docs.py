"""The API page lists exactly the endpoints that a node serves, with their roles."""

import re
from pathlib import Path

from tests.node.test_roles import CLIENTS, ENDPOINTS

PAGE = Path(__file__).parents[2] / "docs" / "api.md"


def test_the_page_lists_every_endpoint_and_its_roles():
    rows = re.findall(r"^\| `([A-Z]+ /\S*)` \| ([a-z, ]+) \|", PAGE.read_text(), re.MULTILINE)
    listed = {
        endpoint: {*roles.replace("any", CLIENTS).replace(",", "").split()}
        for endpoint, roles in rows
    }
    assert {e: r if r == {"peer"} else r | {"admin"} for e, r in listed.items()} == ENDPOINTS

"""Open bugs of a node's memory."""

import pytest

from tests.engine.test_budget import peak_bytes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the libraries alone take more")
def test_a_node_keeps_a_tiny_budget(tmp_path):
    assert peak_bytes(tmp_path, 10**8, (2000, 500), 4) <= 10**8

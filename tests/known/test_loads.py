"""Open bugs of loads. Each is described in the README's known issues.

A test may fail only by the error that its mark names. Any other is another fault, and counts.
"""

import pytest

from tests.inputs.conftest import services, site  # noqa: F401
from tests.inputs.site import TODAY, YESTERDAY
from tests.rows.support import hash_of

# ruff: noqa: F811


def known(reason, raises=pytest.fail.Exception):
    return pytest.mark.xfail(strict=True, reason=reason, raises=raises)


@known("an export's lines do not say how old they are")
def test_a_readmission_brings_back_no_line_from_before_the_erasure(site):
    old, new = ("ann", "a", 1), ("ann", "b", 1)
    site.declare()
    site.load([old], as_of=YESTERDAY)
    site.client.erase("d", ["ann"]), site.client.readmit("d", ["ann"], TODAY)
    site.load([old, new], as_of=TODAY)
    if site.rows() == {hash_of("ann"): {0: 1, 1: 1}}:
        pytest.fail("the erased line is back")
    site.check([new])

"""Open bugs of privacy. Each test shows one, and fails until it is fixed."""

import pytest

from farspan.sim.chain import Chain
from tests.leak.test_short_rows import HIDDEN, share_found


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)


@known("at the default limit, the lines of a short row's rare items rise above their noise")
def test_the_lines_do_not_give_the_rest_of_a_short_row():
    assert share_found(Chain()) < HIDDEN

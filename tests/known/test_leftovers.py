"""Open bugs of scratch, reruns, deletions and leaks. Each test fails until its bug is fixed."""

import pytest


def known(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)

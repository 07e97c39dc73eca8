"""After popular items are withdrawn, private nights can see a trend that is not there."""

import pytest

from tests.test_realistic_nights import nights


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they miss 0.2%, but report over 1%")
def test_no_night_is_refused():
    summary = nights("--in-process").stdout.splitlines()[15]
    assert summary.endswith("and 0 were refused")

"""Open bugs of loading and reading. Each is described in the README's known issues."""

import numpy as np
import pytest

from tests.client.test_lost_axes import groups, span


@pytest.mark.xfail(strict=True, reason="it looks like a new group", raises=AssertionError)
def test_one_group_that_replaces_most_of_its_items_keeps_its_axis():
    old, _ = groups(*map(span, range(7)))
    new, _ = groups(*map(span, range(6)), np.r_[span(6)[:10], span(7)[10:]])
    assert new.aligned_to(old).kept_.sum() > 5.5

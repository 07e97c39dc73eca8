"""Open bugs of loading and reading. Each is described in the README's known issues."""

from contextlib import suppress

import numpy as np
import pytest

from farspan.errors import BadInput
from tests.client.test_lost_axes import groups, span
from tests.client.test_two_readings import X, model


@pytest.mark.xfail(strict=True, reason="it looks like a new group", raises=AssertionError)
def test_one_group_that_replaces_most_of_its_items_keeps_its_axis():
    old, _ = groups(*map(span, range(7)))
    new, _ = groups(*map(span, range(6)), np.r_[span(6)[:10], span(7)[10:]])
    assert new.aligned_to(old).kept_.sum() > 5.5


@pytest.mark.xfail(strict=True, reason="it is also a sound matrix", raises=AssertionError)
def test_a_transposed_matrix_from_before_the_last_items_were_added_is_not_scored():
    scores = None
    with suppress(BadInput):
        scores = model(first_width=1).transform(X[:, :39].T)
    assert scores is None

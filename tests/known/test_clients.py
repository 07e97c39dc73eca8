"""Open bugs of loading and reading. Each is described in the README's known issues."""

from contextlib import suppress

import numpy as np
import pytest

from farspan.errors import BadInput, Conflict, Unavailable
from farspan.inputs import staging
from tests.client.support import model_of
from tests.inputs import test_reruns
from tests.inputs.test_grown import NEW, OLD, add, crash, write_csv

at_a_site = test_reruns.at_a_site


@pytest.mark.xfail(strict=True, reason="the sample of lines is too small", raises=AssertionError)
def test_a_few_old_lines_are_found_in_a_rewritten_file(at_a_site, tmp_path, monkeypatch):
    @at_a_site
    def story(site):
        monkeypatch.setattr(staging, "BATCH_BYTES", 2**24)
        site.client.create_dataset("d", 4)
        add(site, write_csv(tmp_path / "log.csv", OLD[:3]))
        with suppress(Conflict):
            add(site, write_csv(tmp_path / "log.csv", NEW + OLD[:3]))
        site.check(OLD[:3])


@pytest.mark.xfail(strict=True, reason="its lines cannot be told from new", raises=AssertionError)
def test_an_interrupted_addition_is_finished_from_a_rewritten_file(at_a_site, tmp_path):
    @at_a_site
    def story(site):
        site.client.create_dataset("d", 4)
        with pytest.raises(Unavailable):
            add(site, write_csv(tmp_path / "log.csv", OLD), on_progress=crash)
        with pytest.raises(Conflict):
            add(site, write_csv(tmp_path / "log.csv", sorted(OLD + NEW)))
        site.check(OLD)


@pytest.mark.xfail(strict=True, reason="it may be from before new items", raises=AssertionError)
def test_a_transposed_matrix_is_refused_without_a_first_width():
    scores = None
    with suppress(BadInput):
        scores = model_of(np.eye(40, 2), np.zeros(40), np.ones(2)).transform(np.ones((10, 40)).T)
    assert scores is None

"""Open bugs of scores. See docs/known-issues.md."""

from contextlib import suppress

import numpy as np

from farspan.client import score_folder
from farspan.errors import Unavailable
from farspan.inputs.files import File
from tests.client.support import model_of
from tests.known.test_sites import known
from tests.scores.test_folder import Objects, is_whole, write


@known("the marker has one name in all runs, and a store deletes by name alone")
def test_a_run_that_wakes_from_a_pause_leaves_its_successor_s_marker(tmp_path, monkeypatch):
    class Pausing(Objects):
        def delete_file(self, path):
            if path == str(out / "_SUCCESS") and not overtaken:
                overtaken.append(True)
                write(out, 3)
            Objects(lambda: None).delete_file(path)

    system, out, overtaken = Pausing(lambda: None), tmp_path / "out", []
    monkeypatch.setattr(score_folder, "locate", lambda path: File(system, path, str(path)))
    write(out, 1)
    with suppress(Unavailable):
        write(out, 2)
    assert is_whole(out)


@known("a version does not say whether its names were loaded verbatim")
def test_a_padded_name_is_unknown_to_a_version_whose_spaces_count():
    model = model_of(np.eye(3), np.zeros(3), np.ones(3), ["the", "a", " a"], ignore_unknown=True)
    assert not model.transform([{" the": 1}]).any()
